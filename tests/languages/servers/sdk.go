//go:build sdk

package main

import (
	"log"
	"net/http"
	"os"

	"tercet"
)

func main() {
	addRoutes()
	http.HandleFunc("/saved", func(w http.ResponseWriter, _ *http.Request) {
		saved, _ := os.ReadFile("/data/saved")
		w.Write(saved)
	})
	tercet.OnUpgrade(func() error { return os.WriteFile("/data/saved", []byte("yes"), 0o600) })
	log.Fatal(tercet.Serve(nil))
}
