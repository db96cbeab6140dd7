// Books each charge in its store. From /hoard on, a timer stores 10 MB, as fast as it can.
package main

import (
	"log"
	"net/http"
	"os"
	"strconv"
	"time"

	"tercet"
)

var (
	records int
	zeros   = make([]byte, 100_000)
)

func add(size int) bool {
	return nil == tercet.Transact(func(tx *tercet.Tx) error {
		records++
		tx.Put(strconv.Itoa(records), zeros[:size])
		return nil
	})
}

func hoard() {
	for left := 10_000_000; left > 0; time.Sleep(time.Millisecond) {
		for _, size := range []int{100_000, 4000} {
			for left > 0 && add(size) {
				left -= size
			}
		}
	}
}

func pay(reply http.ResponseWriter, _ *http.Request) {
	client := http.Client{Transport: tercet.Transport}
	if _, err := client.Post(os.Getenv("URL"), "text/plain", nil); err != nil {
		reply.WriteHeader(http.StatusServiceUnavailable)
	} else if !add(20_000) {
		reply.WriteHeader(http.StatusInsufficientStorage)
	}
}

func main() {
	http.HandleFunc("/hoard", func(http.ResponseWriter, *http.Request) { go hoard() })
	http.HandleFunc("/pay", pay)
	log.Fatal(tercet.Serve(http.DefaultServeMux))
}
