package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// sendRawRequest sends line unchanged, which http.Client would not do, and returns the response with its body.
func sendRawRequest(t *testing.T, node *endpoint, line, body string) (contentLength int64, statusCode int, responseBody string) {
	t.Helper()
	connection, err := net.Dial("tcp", strings.TrimPrefix(node.baseURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "%s\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", line, len(body), body)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.ContentLength, response.StatusCode, string(text)
}

// Without a length, an HTTP/1.0 caller cannot tell the end of a body from the death of the node.
func testResponsesHaveContentLength(t *testing.T, node *endpoint) {
	node.expectHTTP(t, "PUT /v1/keys/big", strings.Repeat("v", 64<<10), http.StatusNoContent, "")
	for line, body := range map[string]string{"GET /v1/keys/big HTTP/1.0": "", "POST /v1/KeyValue/Get HTTP/1.0": `{"keys": ["Ymln"]}`} {
		contentLength, statusCode, text := sendRawRequest(t, node, line, body)
		require.Equal(t, http.StatusOK, statusCode, line)
		require.EqualValues(t, len(text), contentLength, line)
	}
}

func testLiteralBracesKeepEscapes(t *testing.T, node *endpoint) {
	for path, key := range map[string]string{"link/{42}/https:%2F%2Fcarrier": "link/{42}/https://carrier", "link/{ü}/%2E/%25+": "link/{ü}/./%+"} {
		_, statusCode, text := sendRawRequest(t, node, "PUT /v1/keys/"+path+" HTTP/1.1", "value")
		require.Equal(t, http.StatusNoContent, statusCode, text)
		read, err := node.Get(newContext(t), newGetRequest(key))
		require.NoError(t, err)
		require.Equal(t, "value", string(read.Values[0].Value), key)
	}
	_, statusCode, _ := sendRawRequest(t, node, "PUT /v1/keys/link/{42}//a HTTP/1.1", "value")
	require.Equal(t, http.StatusBadRequest, statusCode)
}
