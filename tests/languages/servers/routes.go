// The routes of test_servers.py, for stock.go and sdk.go.
package main

import (
	"bytes"
	"crypto"
	"crypto/rsa"
	"fmt"
	"hash/crc32"
	"io"
	"math/big"
	"math/rand"
	"net/http"
	"net/http/httputil"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing/iotest"
	"time"
)

// Two of these always leave one of their sleeps due.
func churn(isDone *atomic.Bool) {
	for !isDone.Load() {
		for began := time.Now(); time.Since(began) < 2*time.Millisecond; {
		}
		time.Sleep(time.Millisecond)
	}
}

// The runtime never waits meanwhile.
func yieldFor(span time.Duration) {
	for began := time.Now(); time.Since(began) < span; {
		runtime.Gosched()
	}
}

// The runtime never waits meanwhile, and 256 of its turns take over 2 s.
func workInSlices(isDone func() bool) {
	for !isDone() {
		for began := time.Now(); time.Since(began) < 10*time.Millisecond; {
		}
		runtime.Gosched()
	}
}

// Each collection looks at the sockets, and often.
func collectFor(span time.Duration) {
	for began := time.Now(); time.Since(began) < span; {
		runtime.GC()
	}
}

func yieldAndExit() {
	fmt.Println("yielding")
	yieldFor(2 * time.Second)
	os.Exit(1)
}

// An upstream whose body breaks off.
type broken struct{}

func (broken) RoundTrip(*http.Request) (*http.Response, error) {
	body := io.MultiReader(strings.NewReader("part"), iotest.ErrReader(io.ErrUnexpectedEOF))
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(body)}, nil
}

func addRoutes() {
	var count, ticks atomic.Int64
	startTicker := sync.OnceFunc(func() {
		go func() {
			for range time.Tick(10 * time.Millisecond) {
				ticks.Add(1)
			}
		}()
	})
	if os.Getenv("FAILS") != "" {
		go yieldAndExit()
	}
	if os.Getenv("COLLECTS_AND_FAILS") != "" {
		go func() {
			collectFor(2 * time.Second)
			os.Exit(1)
		}()
	}
	gate := make(chan struct{})

	http.HandleFunc("/count", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, count.Add(1)) })
	http.HandleFunc("/ticks", func(w http.ResponseWriter, _ *http.Request) { startTicker(); fmt.Fprint(w, ticks.Load()) })
	http.HandleFunc("/echo", func(w http.ResponseWriter, r *http.Request) {
		body := make([]byte, r.ContentLength) // io.ReadAll would take ten times as much.
		io.ReadFull(r.Body, body)
		w.Header().Set("X-Seen", r.Method+" "+r.RequestURI+" "+r.Header.Get("X-Sent"))
		w.Write(body)
	})
	http.HandleFunc("/microseconds-to-verify", func(w http.ResponseWriter, _ *http.Request) {
		key := &rsa.PublicKey{N: new(big.Int).SetBytes(bytes.Repeat([]byte{0xc5}, 256)), E: 65537}
		began := time.Now()
		if rsa.VerifyPKCS1v15(key, crypto.SHA256, make([]byte, 32), bytes.Repeat([]byte{0x3b}, 256)) != nil {
			fmt.Fprint(w, time.Since(began).Microseconds())
		}
	})
	http.HandleFunc("/crash", func(http.ResponseWriter, *http.Request) {
		count.Add(1000)
		runtime.GC() // This looks at the sockets in passing.
		os.Exit(1)
	})
	http.HandleFunc("/exit", func(http.ResponseWriter, *http.Request) {
		count.Add(1000)
		os.Exit(1)
	})
	http.HandleFunc("/slow", func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(time.Duration(rand.Intn(10_000)) * time.Microsecond)
		w.Header().Set("Connection", "close")
		fmt.Fprint(w, count.Add(1))
	})
	http.HandleFunc("/panic", func(http.ResponseWriter, *http.Request) { panic("on request") })
	http.HandleFunc("/abort", func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "part")
		w.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	})
	http.HandleFunc("/declare", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", r.URL.RawQuery)
		fmt.Fprint(w, "part")
	})
	http.HandleFunc("/status", func(w http.ResponseWriter, r *http.Request) {
		status, _ := strconv.Atoi(r.URL.RawQuery)
		http.Error(w, "failed", status)
	})
	http.HandleFunc("/read-all", func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		fmt.Fprint(w, crc32.ChecksumIEEE(body))
	})
	http.HandleFunc("/hoard", func(w http.ResponseWriter, _ *http.Request) {
		var mebibytes [][]byte
		for len(mebibytes) < 90 {
			mebibytes = append(mebibytes, make([]byte, 1<<20))
		}
		fmt.Fprint(w, len(mebibytes))
	})
	http.HandleFunc("/untidy", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Seen", "one\rline")
		w.Header().Set("No name", "dropped")
		w.Header().Set("", "dropped")
	})
	http.Handle("/proxy", &httputil.ReverseProxy{Director: func(*http.Request) {}, Transport: broken{}})
	http.HandleFunc("/early", func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
		w.(http.Flusher).Flush()
		time.Sleep(2 * time.Second)
		panic("after its reply")
	})
	http.HandleFunc("/churn", func(http.ResponseWriter, *http.Request) {
		go churn(new(atomic.Bool))
		go churn(new(atomic.Bool))
	})
	http.HandleFunc("/yield-and-exit", func(http.ResponseWriter, *http.Request) {
		count.Add(1000)
		yieldAndExit()
	})
	http.HandleFunc("/yield-and-book", func(http.ResponseWriter, *http.Request) {
		go func() {
			yieldFor(2 * time.Second)
			os.WriteFile("/data/booked", []byte("yes"), 0o600)
		}()
	})
	http.HandleFunc("/collect-and-book", func(http.ResponseWriter, *http.Request) {
		go func() {
			collectFor(8 * time.Second)
			os.WriteFile("/data/booked", []byte("yes"), 0o600)
		}()
	})
	http.HandleFunc("/booked", func(w http.ResponseWriter, _ *http.Request) {
		booked, _ := os.ReadFile("/data/booked")
		w.Write(booked)
	})
	http.HandleFunc("/wait", func(w http.ResponseWriter, _ *http.Request) {
		count.Add(1)
		<-gate
		fmt.Fprint(w, "passed")
	})
	http.HandleFunc("/open", func(http.ResponseWriter, *http.Request) { close(gate) })
	http.HandleFunc("/peek", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, count.Load()) })
}
