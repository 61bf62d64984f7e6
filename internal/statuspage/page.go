// Package statuspage serves a read-only web page that shows both sites.
//
// The page is three embedded static files that hold no data, load nothing from
// another origin, and insert every value as text. It polls two JSON documents:
// this node's view of its own site, and that of a node of the other site, which
// this node fetches so that the browser needs to reach only one address.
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

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
	"github.com/jinhai-freight/plimsoll/internal/gateway"
)

const (
	ownSitePath      = "/status/site.json"
	otherSitePath    = "/status/other-site.json"
	requestTimeout   = 1500 * time.Millisecond
	maxDocumentBytes = 8 << 20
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

// siteDocument is the JSON that describes one site.
type siteDocument struct {
	Status  json.RawMessage `json:"status"`
	Samples []sample        `json:"samples"`
}

// New returns a page without history.
func New(config Config) *Page { return &Page{config: config} }

// AddRoutes adds the page to mux. authorize wraps the handlers that return data.
func (p *Page) AddRoutes(mux *http.ServeMux, authorize func(http.Handler) http.Handler) {
	root, _ := fs.Sub(staticFiles, "static") // The name is valid.
	files := http.FileServerFS(root)
	for _, pattern := range []string{"GET /{$}", "GET /status.js", "GET /status.css"} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
			files.ServeHTTP(writer, request)
		})
	}
	mux.Handle("GET "+ownSitePath, authorize(serveDocument(p.describeOwnSite)))
	mux.Handle("GET "+otherSitePath, authorize(serveDocument(p.fetchOtherSite)))
}

// RecordSample adds a point to the charts. Call it every SampleInterval.
func (p *Page) RecordSample(ctx context.Context) {
	status, err := p.config.GetStatus(ctx)
	if err != nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.history.record(readTotals(time.Now(), status, p.config.Gateway), status.Standby.GetLagMs())
}

func serveDocument(load func(context.Context) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
		defer cancel()
		document, err := load(ctx)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Cache-Control", "no-store")
		_, _ = writer.Write(document) // A failure means that the browser has gone.
	}
}

func (p *Page) describeOwnSite(ctx context.Context) ([]byte, error) {
	status, err := p.config.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	encodedStatus, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(status)
	if err != nil {
		return nil, err
	}
	p.mutex.Lock()
	samples := p.history.samples
	p.mutex.Unlock()
	return json.Marshal(siteDocument{Status: encodedStatus, Samples: samples})
}

// fetchOtherSite returns JSON null if there is no other site.
func (p *Page) fetchOtherSite(ctx context.Context) (document []byte, err error) {
	nodes := p.config.OtherSiteNodes
	if len(nodes) == 0 {
		return []byte("null"), nil
	}
	for range nodes {
		index := p.remoteIndex.Load()
		if document, err = nodes[int(index)%len(nodes)].fetchSite(ctx); err == nil {
			return document, nil
		}
		p.remoteIndex.CompareAndSwap(index, index+1)
		if ctx.Err() != nil {
			break
		}
	}
	return nil, fmt.Errorf("site %q does not answer: %w", p.config.OtherSiteName, err)
}

func (n RemoteNode) fetchSite(ctx context.Context) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.BaseURL+ownSitePath, nil)
	if err != nil {
		return nil, err
	}
	response, err := n.Client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(io.LimitReader(response.Body, maxDocumentBytes))
}
