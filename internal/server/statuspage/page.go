// Package statuspage serves a read-only web page that shows both sites.
//
// The page is embedded static files that hold no data, load nothing from another
// origin, and insert every value as text. It polls one JSON document with both sites
// and their findings. This node fetches the other site's part, so that the browser
// needs to reach only one address.
package statuspage

import (
	"context"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/admin/health"
	"github.com/jinhai-freight/plimsoll/internal/base/timing"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	ownSitePath      = "/status/site.json"
	overviewPath     = "/status/overview.json"
	maxDocumentBytes = 8 << 20
	// ownSiteMaxAge is also the timeout of the second status request. The browser waits a second longer than timing.StatusPageTimeout.
	ownSiteMaxAge = 800 * time.Millisecond
)

//go:embed static
var staticFiles embed.FS

// RemoteNode is the HTTP endpoint of a node of the other site.
type RemoteNode struct {
	BaseURL string
	Client  *http.Client
}

// Config holds the page's data sources.
type Config struct {
	GetStatus func(context.Context) (*pb.SiteStatus, error)
	Gateway   *gateway.Stats
	// OtherSiteName and OtherSiteNodes are empty in a deployment with one site.
	OtherSiteName  string
	OtherSiteNodes []RemoteNode
}

// Page is safe for concurrent use.
type Page struct {
	config Config
	// remoteIndex selects the node of the other site to ask. It advances after a failure.
	remoteIndex atomic.Uint32

	mutex   sync.Mutex
	history history
}

// New returns a page without history.
func New(config Config) *Page { return &Page{config: config} }

// AddRoutes adds the page to mux. authorize wraps the handlers that return data.
func (p *Page) AddRoutes(mux *http.ServeMux, authorize func(http.Handler) http.Handler) {
	root, _ := fs.Sub(staticFiles, "static") // The name is valid.
	files := http.FileServerFS(root)
	for _, pattern := range []string{"GET /{$}", "GET /status.js", "GET /dom.js", "GET /charts.js", "GET /sites.js", "GET /status.css"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
			files.ServeHTTP(writer, request)
		})
	}
	mux.Handle("GET "+ownSitePath, authorize(serveDocument(p.describeOwnSite)))
	mux.Handle("GET "+overviewPath, authorize(serveDocument(p.buildOverview)))
}

// RecordSample adds a point to the charts. Call it every SampleInterval.
func (p *Page) RecordSample(status *pb.SiteStatus) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.history.record(readTotals(time.Now(), status, p.config.Gateway), getLag(status))
}

func serveDocument[Document siteDocument | overview](load func(context.Context) (Document, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), timing.StatusPageTimeout)
		defer cancel()
		document, err := load(ctx)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		_ = json.NewEncoder(writer).Encode(document) // A failure means that the browser has gone.
	}
}

// fetchOtherSite prefers a node through which its site is available, and ignores one that is no member.
func (p *Page) fetchOtherSite(ctx context.Context) (document siteDocument, isFound bool) {
	nodes := p.config.OtherSiteNodes
	for attempt := 0; attempt < len(nodes) && ctx.Err() == nil; attempt++ {
		index := p.remoteIndex.Load()
		if fetched, err := nodes[int(index)%len(nodes)].fetchSite(ctx); err == nil && fetched.Status != nil && !health.IsFromNonMember(fetched.Status.SiteStatus) {
			if document, isFound = fetched, true; fetched.Status.Available {
				break
			}
		}
		p.remoteIndex.CompareAndSwap(index, index+1)
	}
	return document, isFound
}

func (n RemoteNode) fetchSite(ctx context.Context) (document siteDocument, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.RemoteStatusTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.BaseURL+ownSitePath, nil)
	if err != nil {
		return document, err
	}
	response, err := n.Client.Do(request)
	if err != nil {
		return document, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return document, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxDocumentBytes)).Decode(&document)
	return document, err
}
