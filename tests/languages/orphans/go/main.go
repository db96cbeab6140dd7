// The routes of test_orphans.py.
package main

import (
	"errors"
	"io"
	"log"
	"net/http"
	"os"
	"runtime"
	"strings"
	"time"

	"tercet"
)

func report(name string, err error) {
	if errors.Is(err, tercet.ErrNotCommitted) {
		log.Printf("refused %s;", name)
	}
}

func charge(name string) {
	_, err := http.Post(os.Getenv("BANK"), "text/plain", strings.NewReader(name))
	report(name, err)
}

func write(key string) error {
	return tercet.Transact(func(tx *tercet.Tx) error { tx.Put(key, []byte("new")); return nil })
}

func begin(tx *tercet.Tx, name string) error {
	words := strings.Fields(name)
	switch words[1] {
	case "marked":
		tercet.Go(func() { charge(name) })
	case "eager":
		go charge(name)
		runtime.Gosched()
	case "nested":
		go func() {
			time.Sleep(time.Millisecond)
			tercet.Transact(func(*tercet.Tx) error { go charge(name); return nil })
		}()
	case "timeout":
		time.AfterFunc(time.Millisecond, func() { charge(name) })
	case "stored":
		go func() {
			report(name, tercet.Transact(func(tx *tercet.Tx) error {
				tx.Call("result", tercet.Call{URL: os.Getenv("BANK"), Body: []byte(name)})
				return nil
			}))
		}()
	case "retry":
		go func() {
			report(name, tercet.Transact(func(tx *tercet.Tx) error {
				tx.SetTimer("retry "+name, time.Now(), []byte(name))
				return nil
			}))
		}()
	}
	tx.Put("charging", nil)
	switch words[2] {
	case "aborts":
		return os.ErrInvalid
	case "fails":
		tx.SendWebhook(tercet.Webhook{URL: "no URL"})
	}
	return nil
}

func visit(tx *tercet.Tx, key string) bool {
	if key == "row/a" {
		go write("row/c")
		for began := time.Now(); time.Since(began) < time.Millisecond; {
		}
		return true
	}
	go charge(key)
	if key == "row/c" {
		tx.Delete(key)
	}
	return true
}

func serve(_ http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	switch name := string(body); {
	case name == "scan":
		log.Print(write("row/a"), write("row/b"), write("row/c"), tercet.Scan("row/", "", visit))
	case strings.HasPrefix(name, "timer"):
		tercet.Transact(func(tx *tercet.Tx) error { tx.SetTimer(name, time.Now(), nil); return nil })
	case tercet.Transact(func(tx *tercet.Tx) error { return begin(tx, name) }) != nil:
		charge("after " + name)
	}
}

func main() {
	tercet.OnTimer(func(tx *tercet.Tx, timer tercet.Timer) error {
		if timer.Result != nil {
			return nil
		}
		if len(timer.Payload) > 0 {
			go charge(string(timer.Payload))
			return nil
		}
		return begin(tx, timer.Name)
	})
	log.Fatal(tercet.Serve(http.HandlerFunc(serve)))
}
