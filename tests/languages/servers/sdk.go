//go:build sdk

package main

import (
	"log"
	"net/http"
	"os"
	"sync/atomic"

	"tercet"
)

func main() {
	addRoutes()
	http.HandleFunc("/saved", func(w http.ResponseWriter, _ *http.Request) {
		saved, _ := os.ReadFile("/data/saved")
		w.Write(saved)
	})
	http.HandleFunc("/call", func(http.ResponseWriter, *http.Request) {
		var isDone atomic.Bool
		go churn(&isDone)
		go churn(&isDone)
		(&http.Client{Transport: tercet.Transport}).Get("http://not-allowed.invalid/")
		isDone.Store(true)
	})
	tercet.OnUpgrade(func() error { return os.WriteFile("/data/saved", []byte("yes"), 0o600) })
	log.Fatal(tercet.Serve(nil))
}
