//go:build stock

package main

import (
	"net/http"

	"tercet"
)

// With net/http's own server, to measure what that costs.
func serve(handler http.Handler) error {
	listener, err := tercet.Listen()
	if err != nil {
		return err
	}
	return http.Serve(listener, handler)
}
