// The routes of test_scans.py.
package main

import (
	"fmt"
	"log"
	"net/http"
	"strconv"
	"time"

	"tercet"
)

// Runs step in a transaction each millisecond, for as long as the scan lasts. Returns how often.
func beside(step func(*tercet.Tx, int), visit func(*tercet.Tx, string)) (steps int, err error) {
	ended := make(chan error)
	go func() {
		ended <- tercet.Scan("row/", "", func(tx *tercet.Tx, key string) bool { visit(tx, key); return true })
	}()
	for ; ; steps++ {
		select {
		case err := <-ended:
			return steps, err
		case <-time.After(time.Millisecond):
			tercet.Transact(func(tx *tercet.Tx) error { step(tx, steps); return nil })
		}
	}
}

func get(tx *tercet.Tx, key string) string {
	value, _ := tx.Get(key)
	return string(value)
}

func count(tx *tercet.Tx, _ int) {
	count, _ := strconv.Atoi(get(tx, "count"))
	tx.Put("count", []byte(strconv.Itoa(count+1)))
}

func main() {
	rows, pings := 0, 0
	http.HandleFunc("/audit", func(w http.ResponseWriter, _ *http.Request) {
		keys, size, last := 0, 0, ""
		steps, _ := beside(func(tx *tercet.Tx, step int) {
			tx.Keys("row/", fmt.Sprint("row/", step*7919%rows), func(from string) bool {
				to, value := fmt.Sprint("row/", step*104729%rows, []string{"", "é"}[step%2]), get(tx, from)
				tx.Delete(from)
				tx.Put(to, []byte(get(tx, to)+value))
				return false
			})
			count(tx, step)
		}, func(tx *tercet.Tx, key string) {
			if key > last {
				keys++
			}
			size, last = size+len(get(tx, key))+len(get(tx, "count")), key
		})
		fmt.Fprint(w, keys, size, steps)
	})
	http.HandleFunc("/tally", func(w http.ResponseWriter, _ *http.Request) {
		steps, _ := beside(count, func(tx *tercet.Tx, key string) {
			if key == "row/9999" {
				count(tx, 0)
			}
		})
		tercet.Transact(func(tx *tercet.Tx) error { fmt.Fprint(w, get(tx, "count"), " ", steps); return nil })
	})
	http.HandleFunc("/overtaken", func(w http.ResponseWriter, _ *http.Request) {
		fill := func(tx *tercet.Tx, step int) { tx.Put(strconv.Itoa(step%9), make([]byte, 1_000_000)) }
		for step := range 9 {
			tercet.Transact(func(tx *tercet.Tx) error { fill(tx, step); return nil })
		}
		_, err := beside(fill, func(*tercet.Tx, string) {})
		fmt.Fprint(w, map[error]int{tercet.ErrOvertaken: 1}[err])
	})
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
