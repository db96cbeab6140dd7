// Tries the store's limits, and tells how each try ended: on /, or if NATIVE is set, on its output.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"tercet"
)

func tryAll(out io.Writer) {
	try := func(name any, body func(*tercet.Tx)) {
		defer func() {
			if cause := recover(); cause != nil {
				fmt.Fprintf(out, "%.60q panic: %v\n", fmt.Sprint(name), cause)
			}
		}()
		err := tercet.Transact(func(tx *tercet.Tx) error { body(tx); return nil })
		fmt.Fprintf(out, "%.60q %v\n", fmt.Sprint(name), err)
	}
	text := func(size int) string { return strings.Repeat("x", size) }
	putMany := func(tx *tercet.Tx, count int) {
		for key := range count {
			tx.Put(fmt.Sprint(key), nil)
		}
	}
	const url, mebibyte = "http://merchant.example/", 1 << 20
	send := func(name any, webhook tercet.Webhook) { try(name, func(tx *tercet.Tx) { tx.SendWebhook(webhook) }) }
	later := time.Now().Add(time.Hour)
	for over := range 2 {
		try("key", func(tx *tercet.Tx) { tx.Put(text(512+over), nil) })
		try("deleted key", func(tx *tercet.Tx) { tx.Delete(text(512 + over)) })
		try("value", func(tx *tercet.Tx) { tx.Put("a", make([]byte, mebibyte+over)) })
		try("writes", func(tx *tercet.Tx) { putMany(tx, 1000+over) })
		try("read", func(tx *tercet.Tx) { putMany(tx, 1000+over); tx.Get("a") })
		try("keys", func(tx *tercet.Tx) { putMany(tx, 1000+over); tx.Keys("", "", func(string) bool { return false }) })
		try("bytes", func(tx *tercet.Tx) { tx.Put("a", make([]byte, mebibyte)); tx.Put("b", make([]byte, mebibyte-2+over)) })
		try("timer's name", func(tx *tercet.Tx) { tx.SetTimer(text(256+over), later, nil) })
		try("timer's payload", func(tx *tercet.Tx) { tx.SetTimer("a", later, make([]byte, mebibyte-24+over)) })
		send("body", tercet.Webhook{URL: url, Body: make([]byte, mebibyte-40-len(url)+over)})
		send("URL", tercet.Webhook{URL: url + text(8192-len(url)+over)})
		send("headers", tercet.Webhook{URL: url, Header: http.Header{"A": {text(15<<10 - 5 + over)}}})
		send("signing key", tercet.Webhook{URL: url, SigningKey: make([]byte, 1024+over)})
	}
	for _, url := range []string{"", "ftp://a/", "HTTP://a/", "http://", "http://a b/", "http://a/é", "http://a:65535", "http://a:65536",
		"http://a:", "http://a:b", "http://u:p@a/", "http://[::1]:80/", "http://a$/", "https://a_b.example?c#d"} {
		send(url, tercet.Webhook{URL: url})
	}
	for _, header := range []http.Header{{"Host": {"a"}}, {"Te": {"a"}}, {"Tea": {"a"}}, {"A": {"\x01"}}, {"A": {"é\t"}},
		{"Idempotency-Key": {"a"}}, {"Idempotency-Key": {""}}, {"Idempotency-Key": {"a", "b"}}} {
		send(header, tercet.Webhook{URL: url, Header: header})
	}
	for _, key := range []string{"", "a", "whsec_", "whsec_YQ==", "whsec_YQ", "whsec_!"} {
		send(key, tercet.Webhook{URL: url, SigningKey: []byte(key)})
	}
	try("call", func(*tercet.Tx) {
		_, err := http.Get("http://127.0.0.1:1/")
		fmt.Fprintln(out, errors.Is(err, tercet.ErrInTransaction))
	})
}

func main() {
	if os.Getenv("NATIVE") != "" {
		tryAll(os.Stdout)
		return
	}
	log.Fatal(tercet.Serve(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) { tryAll(out) })))
}
