package tercet

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
)

var errNoSockets = errors.New("tercet: a guest opens no connections: use http.DefaultTransport or tercet.Transport")

// The default transport hands its requests to Transport. It is not replaced by it, because many
// packages assert that it is an *http.Transport.
func init() {
	standard, isStandard := http.DefaultTransport.(*http.Transport)
	if !isStandard {
		return
	}
	// An empty map keeps HTTP/2 from claiming "https" for itself.
	standard.TLSNextProto = map[string]func(string, *tls.Conn) http.RoundTripper{}
	standard.RegisterProtocol("http", Transport)
	standard.RegisterProtocol("https", Transport)
	// A clone loses the protocols, and keeps this.
	standard.DialContext = func(context.Context, string, string) (net.Conn, error) { return nil, errNoSockets }
}
