// A Go server whose workers never all rest, for test_go_jobs.py. It says when it is ready, and stops
// its own jobs.
package main

import (
	"fmt"
	"log"
	"net/http"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tercet"
)

var (
	isStopping atomic.Bool
	jobs       sync.WaitGroup
	booked     atomic.Int64
)

func compute(span time.Duration) {
	for began := time.Now(); time.Since(began) < span; {
	}
}

func startJob(job func()) {
	jobs.Add(1)
	go func() {
		defer jobs.Done()
		job()
	}()
}

func churn() {
	for !isStopping.Load() {
		compute(2 * time.Millisecond)
		time.Sleep(time.Millisecond)
	}
}

// It has a call open at nearly every moment.
func charge(url string, prepare func()) {
	client := http.Client{Transport: tercet.Transport}
	for !isStopping.Load() {
		prepare()
		if _, err := client.Post(url, "", nil); err == nil {
			booked.Add(1)
		}
	}
}

func main() {
	var saved int64
	text, _ := os.ReadFile("/data/booked")
	fmt.Sscan(string(text), &saved)
	booked.Store(saved)

	http.HandleFunc("/book", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, booked.Add(1)) })
	http.HandleFunc("/churn", func(http.ResponseWriter, *http.Request) { startJob(churn); startJob(churn) })
	http.HandleFunc("/churn-later", func(http.ResponseWriter, *http.Request) {
		time.AfterFunc(300*time.Millisecond, func() { fmt.Println("churning"); startJob(churn); startJob(churn) })
	})
	// In the last two, the save begins just before a call. The runtime polls as it restarts the world.
	for path, prepare := range map[string]func(){
		"/charge":               func() {},
		"/charge-after-a-poll":  func() { runtime.ReadMemStats(new(runtime.MemStats)) },
		"/charge-after-a-sleep": func() { time.Sleep(time.Millisecond) },
	} {
		http.HandleFunc(path, func(_ http.ResponseWriter, r *http.Request) {
			startJob(func() { charge(r.URL.RawQuery, prepare) })
		})
	}
	tercet.OnStop(func() error {
		isStopping.Store(true)
		jobs.Wait()
		if url := os.Getenv("SAYS_GOODBYE"); url != "" {
			// No response comes in a save, but the call leaves once the upgrade stands.
			_, _ = (&http.Client{Transport: tercet.Transport, Timeout: time.Millisecond * 100}).Post(url, "", nil)
		}
		return nil
	})
	tercet.OnUpgrade(func() error { return os.WriteFile("/data/booked", fmt.Append(nil, booked.Load()), 0o600) })

	listener, err := tercet.Listen()
	if err != nil {
		log.Fatal(err)
	}
	go http.Serve(listener, nil)
	if os.Getenv("MIGRATION_FAILS") != "" {
		time.Sleep(100 * time.Millisecond)
		log.Fatal("the migration failed")
	}
	tercet.Ready()
	if os.Getenv("WARMS_UP") != "" {
		compute(2 * time.Second)
	}
	select {}
}
