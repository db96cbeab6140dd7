//go:build !sdk

// A Go server that knows nothing of Tercet.
package main

import (
	"log"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"
)

// Takes a moment over each connection, as a listener that limits their rate does.
type throttled struct{ net.Listener }

func (listener throttled) Accept() (net.Conn, error) {
	defer time.Sleep(200 * time.Microsecond)
	return listener.Listener.Accept()
}

func main() {
	addRoutes()
	descriptor, _ := strconv.Atoi(os.Getenv("LISTEN_FD"))
	listener, err := net.FileListener(os.NewFile(uintptr(descriptor), "listener"))
	if err != nil {
		log.Fatal(err)
	}
	if os.Getenv("THROTTLE") != "" {
		listener = throttled{listener}
	}
	server := http.Server{IdleTimeout: 8 * time.Millisecond, ReadTimeout: time.Minute}
	log.Fatal(server.Serve(listener))
}
