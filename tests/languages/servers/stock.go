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

func main() {
	addRoutes()
	descriptor, _ := strconv.Atoi(os.Getenv("LISTEN_FD"))
	listener, err := net.FileListener(os.NewFile(uintptr(descriptor), "listener"))
	if err != nil {
		log.Fatal(err)
	}
	server := http.Server{IdleTimeout: 8 * time.Millisecond, ReadTimeout: time.Minute}
	log.Fatal(server.Serve(listener))
}
