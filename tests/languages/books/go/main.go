// ../guest.c, in Go.
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"time"

	"bookscheck/early"
	"tercet"
)

func appendTo(tx *tercet.Tx, key, more string) {
	old, _ := tx.Get(key)
	tx.Put(key, []byte(string(old)+more))
}

func commit(body func(*tercet.Tx)) error {
	return tercet.Transact(func(tx *tercet.Tx) error {
		body(tx)
		return nil
	})
}

func runTimer(tx *tercet.Tx, timer tercet.Timer) error {
	if timer.Name == "purge" {
		tx.Keys("~", "", func(key string) bool {
			tx.Delete(key)
			return true
		})
	}
	appendTo(tx, "fired", timer.Name)
	tx.SendWebhook(tercet.Webhook{URL: os.Getenv("PARTNER") + "/hook", Body: []byte(timer.Name)})
	return nil
}

func charge(path string) error {
	response, err := http.Post(os.Getenv("PARTNER")+"/"+path, "text/plain", strings.NewReader("charge"))
	if err != nil {
		return err
	}
	response.Body.Close()
	return commit(func(tx *tercet.Tx) { appendTo(tx, "charges", fmt.Sprint(response.StatusCode, ",")) })
}

func change(tx *tercet.Tx, out io.Writer, path, body string) error {
	switch path {
	case "/add":
		appendTo(tx, body, "+")
	case "/drop":
		appendTo(tx, body, "+")
		return errors.New("dropped")
	case "/crash":
		appendTo(tx, body, "+")
		os.Exit(1)
	case "/set":
		now := time.Now()
		for words := strings.Fields(body); len(words) > 0; words = words[2:] {
			span, _ := time.ParseDuration(words[1] + "ms")
			tx.SetTimer(words[0], now.Add(span), nil)
		}
	case "/cancel":
		tx.CancelTimer(body)
	case "/secret":
		secret, _ := tercet.Secret(body)
		appendTo(tx, "secrets", string(secret))
	case "/books":
		tx.Keys("", "", func(key string) bool {
			if value, _ := tx.Get(key); key[0] != '~' {
				fmt.Fprintf(out, "%s=%s\n", key, value)
			}
			return key[0] != '~'
		})
	}
	return nil
}

func serve(out http.ResponseWriter, request *http.Request) {
	bytes, err := io.ReadAll(request.Body)
	body, path := string(bytes), request.URL.Path
	var reply strings.Builder
	switch path {
	case "/scan":
		err = tercet.Scan(body, "", func(tx *tercet.Tx, key string) bool {
			appendTo(tx, key, "s")
			return true
		})
	case "/charge":
		err = charge(body)
	case "/later":
		tercet.Go(func() { log.Print(charge(body)) })
	case "/fill":
		for n := 0; commit(func(tx *tercet.Tx) { tx.Put(fmt.Sprint("~", n), make([]byte, 4000)) }) == nil; {
			n++
		}
	case "/new-year": // Only in Go.
		reply.WriteString(time.Date(2027, 1, 1, 2, 0, 0, 0, time.UTC).Local().Format(time.RFC3339))
	case "/early-new-year":
		reply.WriteString(early.NewYear)
	case "/call-as":
		call, _ := http.NewRequest("POST", os.Getenv("PARTNER"), nil)
		call.Host = body
		_, failure := http.DefaultClient.Do(call)
		fmt.Fprint(&reply, failure)
	case "/forward":
		call := request.Clone(request.Context())
		call.RequestURI = ""
		call.URL, _ = url.Parse(os.Getenv("PARTNER"))
		_, failure := http.DefaultClient.Do(call)
		fmt.Fprint(&reply, failure)
	case "/proxy-as":
		partner, _ := url.Parse(os.Getenv("PARTNER"))
		request.Body = io.NopCloser(strings.NewReader(body))
		if body != "itself" {
			request.Host = body
		}
		httputil.NewSingleHostReverseProxy(partner).ServeHTTP(out, request)
	default:
		err = tercet.Transact(func(tx *tercet.Tx) error { return change(tx, &reply, path, body) })
	}
	if err != nil && path != "/drop" {
		out.WriteHeader(http.StatusInsufficientStorage)
	}
	io.WriteString(out, reply.String())
}

func main() {
	tercet.OnTimer(runTimer)
	log.Fatal(tercet.Serve(http.HandlerFunc(serve)))
}
