package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/jinhai-freight/plimsoll/api/plimsollv1"
)

const (
	// httpConnectionCount is just below a caller's share, so that the node closes none to admit another.
	httpConnectionCount = 400
	// Each connection sends pipelinedRequestCount requests without waiting for a response.
	pipelinedRequestCount = 8
)

// newHTTPFlood sends the request with line and body, and reads no response. With isIncomplete, it omits the body's last byte.
func newHTTPFlood(line string, createBody func() []byte, isIncomplete bool) flood {
	return flood{line, httpConnectionCount, func(ctx context.Context) {
		address := strings.TrimPrefix(cluster.Nodes[0].HTTPURL, "https://")
		connection, err := (&tls.Dialer{Config: loadTLSConfig()}).DialContext(ctx, "tcp", address)
		if err != nil {
			return // A closed connection is correct behavior.
		}
		context.AfterFunc(ctx, func() { connection.(*tls.Conn).NetConn().Close() })
		count := pipelinedRequestCount
		if isIncomplete {
			count = 1
		}
		repeatCall(ctx, count, func() error {
			body := createBody()
			_, err := fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: %s\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n", line, address, getAuthorization(ctx), len(body))
			if isIncomplete {
				body = body[:len(body)-1]
			}
			if err == nil {
				_, err = connection.Write(body)
			}
			return err
		})
	}}
}

// shareConnections runs floods at the same time, on httpConnectionCount connections in all.
func shareConnections(name string, floods []flood) flood {
	merged := mergeFloods(name, floods)
	merged.connectionCount = httpConnectionCount / len(floods)
	return merged
}

func listHTTPFloods(point *pb.ReadPoint) (floods []flood) {
	getNoBody, value := func() []byte { return nil }, make([]byte, largeValueBytes)
	kinds := listRequestKinds(point)
	var small []flood
	for _, kind := range kinds {
		if kind.method == pb.Feed_Watch_FullMethodName {
			continue
		}
		load := newHTTPFlood(formatRequestLine(kind.method), func() []byte { return []byte(protojson.Format(kind.create())) }, false)
		if load.name += " " + kind.label; kind.label == "" {
			small = append(small, load)
		} else {
			floods = append(floods, load)
		}
	}
	for _, method := range listOtherMethods(kinds) {
		small = append(small, newHTTPFlood(formatRequestLine(method), getNoBody, false))
	}
	for _, line := range []string{"GET /", "GET /healthz", "GET /readyz", "GET /readyz/primary", "DELETE /v1/keys/customs/absent"} {
		small = append(small, newHTTPFlood(line, getNoBody, false))
	}
	for _, line := range []string{"GET /v1/keys/" + largeKey, "GET /metrics", "GET /status/site.json", "GET /status/overview.json"} {
		floods = append(floods, newHTTPFlood(line, getNoBody, false))
	}
	return append(floods, shareConnections("other routes", small), newHTTPFlood("PUT /v1/keys/customs/upload", func() []byte { return value }, true))
}

func formatRequestLine(method string) string {
	return "POST /v1/" + strings.TrimPrefix(method, "/plimsoll.v1.")
}
