package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"golang.org/x/sync/errgroup"
)

// Profiler writes CPU and allocation profiles of this process and of nodes to a directory.
type Profiler struct {
	Directory string
	// Duration is rounded down to whole seconds for the nodes.
	Duration   time.Duration
	HTTPClient *http.Client
	// BaseURLs maps a file name prefix to the HTTP address of a node that has profiling enabled.
	BaseURLs map[string]string
}

// CollectProfiles profiles all processes concurrently, and returns after p.Duration.
func (p *Profiler) CollectProfiles(ctx context.Context) error {
	if err := os.MkdirAll(p.Directory, 0o750); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		return errors.Join(
			p.writeFile("generator.cpu", func(file io.Writer) error { return p.profileOwnCPU(ctx, file) }),
			p.writeFile("generator.allocs", func(file io.Writer) error { return pprof.Lookup("allocs").WriteTo(file, 0) }),
		)
	})
	for prefix, baseURL := range p.BaseURLs {
		for suffix, endpoint := range map[string]string{".cpu": "profile", ".allocs": "allocs"} {
			url := fmt.Sprintf("%s/debug/pprof/%s?seconds=%d", baseURL, endpoint, max(p.Duration/time.Second, 1))
			group.Go(func() error {
				return p.writeFile(prefix+suffix, func(file io.Writer) error { return p.downloadProfile(ctx, url, file) })
			})
		}
	}
	return group.Wait()
}

func (p *Profiler) writeFile(name string, write func(io.Writer) error) error {
	file, err := os.Create(filepath.Join(p.Directory, name+".pprof"))
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func (p *Profiler) profileOwnCPU(ctx context.Context, file io.Writer) error {
	if err := pprof.StartCPUProfile(file); err != nil {
		return err
	}
	waitFor(ctx, p.Duration)
	pprof.StopCPUProfile()
	return nil
}

func (p *Profiler) downloadProfile(ctx context.Context, url string, file io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := p.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s (nodes need debug.profiling and an admin certificate)", url, response.Status)
	}
	_, err = io.Copy(file, response.Body)
	return err
}
