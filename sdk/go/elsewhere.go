//go:build !wasip1

package tercet

import (
	"net"
	"net/http"
	"os"
)

func listen() (net.Listener, error) {
	port, given := os.LookupEnv("PORT")
	if !given {
		port = "8080"
	}
	return net.Listen("tcp", net.JoinHostPort("127.0.0.1", port))
}

func serve(handler http.Handler) error {
	listener, err := listen()
	if err != nil {
		return err
	}
	return http.Serve(listener, withAwait(handler))
}

func newTransport() http.RoundTripper { return http.DefaultTransport }

func onUpgrade(func() error) {}

func onStop(func() error) {}

func ready() {}

func countWork(int) {}

func secret(name string) ([]byte, bool) {
	value, isSet := os.LookupEnv(name)
	return []byte(value), isSet
}
