// What templates.py adds to the project in Go. The other languages' files do the same.
package main

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"tercet"
)

func crashInATransaction() {
	tercet.Transact(func(tx *tercet.Tx) error {
		tx.Put("issued", []byte("0"))
		panic("planted")
	})
}

func issued() (text []byte) {
	tercet.Transact(func(tx *tercet.Tx) error {
		text, _ = tx.Get("issued")
		return nil
	})
	return text
}

func bookAndCount(tx *tercet.Tx, timer tercet.Timer) error {
	count, _ := tx.Get("bookings/" + timer.Name)
	tx.Put("bookings/"+timer.Name, append(count, '1'))
	return book(tx, timer)
}

func runLine(tx *tercet.Tx, out io.Writer, verb, key, argument string) (err error) {
	switch verb {
	case "put":
		tx.Put(key, []byte(argument))
	case "delete":
		tx.Delete(key)
	case "get":
		value, found := tx.Get(key)
		if !found {
			value = []byte("none")
		}
		fmt.Fprintf(out, "%s\n", value)
	case "keys":
		tx.Keys(key, argument, func(key string) bool {
			fmt.Fprintln(out, key)
			return true
		})
	case "call":
		_, err = (&http.Client{Transport: tercet.Transport}).Post(key, "text/plain", nil)
	case "nest":
		err = tercet.Transact(func(*tercet.Tx) error { return nil })
	case "fail":
		err = errors.New("failed")
	}
	return err
}

func runScript(script string) (string, error) {
	var out strings.Builder
	err := tercet.Transact(func(tx *tercet.Tx) error {
		for _, line := range strings.Split(script, "\n") {
			words := strings.Split(line, " ")
			if err := runLine(tx, &out, words[0], words[1], words[2]); err != nil {
				return err
			}
		}
		return nil
	})
	return out.String(), err
}

// With a go.mod from before Go 1.22, none of these patterns would match.
func init() {
	var timer *time.Timer
	http.HandleFunc("POST /crash/now", func(http.ResponseWriter, *http.Request) {
		runScript("put issued 0")
		os.Exit(1)
	})
	http.HandleFunc("POST /crash/timer", func(http.ResponseWriter, *http.Request) {
		timer = time.AfterFunc(30*time.Millisecond, crashInATransaction)
	})
	http.HandleFunc("POST /armed", func(reply http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(reply, timer != nil)
	})
	http.HandleFunc("POST /crash/between", func(http.ResponseWriter, *http.Request) {
		for before := string(issued()); string(issued()) == before; {
			time.Sleep(time.Millisecond)
		}
		// The server would recover from a panic of the handler's own.
		go crashInATransaction()
		select {}
	})
	http.HandleFunc("POST /script", func(reply http.ResponseWriter, request *http.Request) {
		script, _ := io.ReadAll(request.Body)
		said, err := runScript(string(script))
		if err != nil {
			reply.WriteHeader(http.StatusConflict)
			said = err.Error()
		}
		io.WriteString(reply, said)
	})
}
