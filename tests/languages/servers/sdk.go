//go:build sdk

package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"tercet"
)

// With a large result, the heap then reaches its first collection.
var ballast []byte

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
	http.HandleFunc("/fetch", func(w http.ResponseWriter, r *http.Request) {
		ballast = make([]byte, 2500<<10)
		began := time.Now()
		response, err := (&http.Client{Transport: tercet.Transport}).Get(r.URL.RawQuery)
		if err == nil {
			fmt.Fprint(w, response.ContentLength, time.Since(began).Milliseconds())
		}
	})
	var results atomic.Int64
	http.HandleFunc("/results", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, results.Load()) })
	http.HandleFunc("/job", func(_ http.ResponseWriter, r *http.Request) {
		for call := 0; call < 8; call++ {
			go func() {
				_, err := (&http.Client{Transport: tercet.Transport}).Get(r.URL.RawQuery)
				if err == nil && results.Add(1) == 1 {
					// Each of these looks at the sockets as a garbage collection does, and costs less.
					for look, stats := 0, new(runtime.MemStats); look < 20_000; look++ {
						runtime.ReadMemStats(stats)
					}
				}
			}()
		}
	})
	http.HandleFunc("/head", func(w http.ResponseWriter, r *http.Request) {
		if response, err := (&http.Client{Transport: tercet.Transport}).Head(r.URL.RawQuery); err == nil {
			fmt.Fprint(w, response.ContentLength)
		}
	})
	http.HandleFunc("/spent", func(w http.ResponseWriter, r *http.Request) {
		payment, _ := http.NewRequest(http.MethodPost, r.URL.RawQuery, strings.NewReader("amount=250"))
		payment.Body.Read(make([]byte, 7))
		_, err := tercet.Transport.RoundTrip(payment)
		fmt.Fprint(w, err)
	})
	tercet.OnUpgrade(func() error { return os.WriteFile("/data/saved", []byte("yes"), 0o600) })
	log.Fatal(tercet.Serve(nil))
}
