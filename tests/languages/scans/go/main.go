// The routes of test_scans.py.
package main

import (
	"fmt"
	"log"
	"net/http"

	"tercet"
)

func main() {
	rows, pings := 0, 0
	http.HandleFunc("/fill", func(http.ResponseWriter, *http.Request) {
		tercet.Transact(func(tx *tercet.Tx) error {
			for end := rows + 500; rows < end; rows++ {
				tx.Put(fmt.Sprint("row/", rows), []byte("abc"))
			}
			tx.Put("total", []byte("none"))
			return nil
		})
	})
	http.HandleFunc("/ping", func(http.ResponseWriter, *http.Request) { pings++ })
	http.HandleFunc("/scan", func(w http.ResponseWriter, _ *http.Request) {
		size, before := 0, pings
		tercet.Scan("row/", "", func(tx *tercet.Tx, key string) bool {
			value, _ := tx.Get(key)
			size += len(value)
			return true
		})
		fmt.Fprint(w, size, pings-before)
	})
	http.HandleFunc("/purge", func(http.ResponseWriter, *http.Request) {
		tercet.Scan("row/", "row/2", func(tx *tercet.Tx, key string) bool {
			tx.Delete(key)
			return key != "row/4"
		})
	})
	log.Fatal(tercet.Serve(nil))
}
