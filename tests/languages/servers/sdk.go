//go:build sdk

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tercet"
)

// With a large result, the heap then reaches its first collection.
var ballast []byte

// Calls `url` within `ms`, limited as `how` says, and tells how that ended.
func limited(w http.ResponseWriter, r *http.Request) {
	span, _ := time.ParseDuration(r.FormValue("ms") + "ms")
	client := http.Client{Transport: tercet.Transport}
	limit, cancel := context.WithTimeout(context.Background(), span)
	defer cancel()
	switch r.FormValue("how") {
	case "client":
		client.Timeout, limit = span, context.Background()
	case "cancel":
		time.AfterFunc(time.Millisecond, cancel)
	case "late":
		for began := time.Now(); time.Since(began) < span; {
		}
	case "timer":
		limit, cancel = context.WithCancel(context.Background())
		defer time.AfterFunc(span, cancel).Stop()
	}
	call, _ := http.NewRequestWithContext(limit, http.MethodPost, r.FormValue("url"), nil)
	response, err := client.Do(call)
	if err == nil && r.FormValue("how") == "twice" {
		response, err = client.Do(call)
	}
	if err == nil {
		fmt.Fprint(w, response.StatusCode)
	} else if errors.Is(err, context.DeadlineExceeded) && os.IsTimeout(err) && (client.Timeout > 0 || limit.Err() != nil) {
		fmt.Fprint(w, "timed out")
	} else if errors.Is(err, context.Canceled) {
		fmt.Fprint(w, "cancelled")
	} else {
		fmt.Fprint(w, "failed")
	}
}

// A walk reads ahead, and must still see each write that is made during it.
func walk(w http.ResponseWriter, _ *http.Request) {
	tercet.Transact(func(tx *tercet.Tx) error {
		for number := 100; number < 400; number++ {
			if tx.Put(fmt.Sprint("w/", number), make([]byte, number%7)); number%50 == 0 {
				tx.Put(fmt.Sprint("w/", number), make([]byte, 3000))
			}
		}
		tx.Put("x", nil)
		return nil
	})
	tercet.Transact(func(tx *tercet.Tx) error {
		tx.Keys("w/", "", func(key string) bool {
			switch number, _ := strconv.Atoi(key[2:]); number % 40 {
			case 1:
				tx.Delete(fmt.Sprint("w/", number+1))
			case 11:
				tx.Put(fmt.Sprint("w/", number+2), []byte("rewritten"))
			case 21:
				tx.Put(key+"a", []byte("rewritten"))
			case 31:
				tx.Put(key, []byte("rewritten"))
			}
			value, _ := tx.Get(key)
			fmt.Fprintf(w, "%s=%d ", key, len(value))
			return true
		})
		return nil
	})
}

var server *http.Server

var worker sync.Mutex

// Whenever the guest waits, its call is past its deadline.
func pollFor(url string) {
	for url != "" {
		worker.Lock()
		go func() {
			for began := time.Now(); time.Since(began) < 10*time.Millisecond; {
			}
		}()
		limit, cancel := context.WithTimeout(context.Background(), 5*time.Millisecond)
		poll, _ := http.NewRequestWithContext(limit, http.MethodPost, url, nil)
		tercet.Transport.RoundTrip(poll)
		cancel()
		worker.Unlock()
		runtime.Gosched()
	}
}

func save() error {
	worker.Lock()
	if url := os.Getenv("FAREWELL"); url != "" {
		(&http.Client{Transport: tercet.Transport, Timeout: 300 * time.Millisecond}).Get(url)
	}
	if server != nil {
		server.Shutdown(context.Background())
		time.Sleep(300 * time.Millisecond)
	}
	return os.WriteFile("/data/saved", []byte("yes"), 0o600)
}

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
	http.HandleFunc("/call-later", func(_ http.ResponseWriter, r *http.Request) {
		go (&http.Client{Transport: tercet.Transport}).Get(r.URL.RawQuery)
	})
	http.HandleFunc("/work-and-exit", func(http.ResponseWriter, *http.Request) {
		os.WriteFile("/data/saved", []byte("a trace"), 0o600)
		for turn := 0; turn < 10; turn++ {
			for began := time.Now(); time.Since(began) < 150*time.Millisecond; {
			}
			runtime.Gosched()
		}
		os.Exit(1)
	})
	http.HandleFunc("/post-later", func(_ http.ResponseWriter, r *http.Request) {
		go func() {
			(&http.Client{Transport: tercet.Transport}).Post(r.URL.RawQuery, "", nil)
			results.Add(1)
		}()
	})
	// It crashes just after another's result has been let in, or else much later.
	http.HandleFunc("/yield-often-and-exit", func(http.ResponseWriter, *http.Request) {
		fmt.Println("yielding")
		for began := time.Now(); results.Load() == 0 && time.Since(began) < 45*time.Second; {
			runtime.Gosched()
		}
		os.Exit(1)
	})
	// These two tell for how many milliseconds a job ran before a result came.
	http.HandleFunc("/post-beside-a-job", func(w http.ResponseWriter, r *http.Request) {
		var isDone atomic.Bool
		defer isDone.Store(true)
		go workInSlices(isDone.Load)
		began := time.Now()
		if _, err := (&http.Client{Transport: tercet.Transport}).Post(r.URL.RawQuery, "", nil); err == nil {
			fmt.Fprint(w, time.Since(began).Milliseconds())
		}
	})
	http.HandleFunc("/work-until-a-result", func(http.ResponseWriter, *http.Request) {
		began, before := time.Now(), results.Load()
		go func() {
			workInSlices(func() bool { return results.Load() > before })
			fmt.Println("result", before+1, "after", time.Since(began).Milliseconds(), "ms")
		}()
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
	http.HandleFunc("/limited", limited)
	http.HandleFunc("/walk", walk)
	tercet.OnUpgrade(save)
	go pollFor(os.Getenv("POLLED"))
	if os.Getenv("OWN_SERVER") != "" {
		listener, _ := tercet.Listen()
		server = &http.Server{WriteTimeout: 2 * time.Second}
		go server.Serve(listener)
		select {}
	}
	log.Fatal(tercet.Serve(nil))
}
