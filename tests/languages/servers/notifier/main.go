// tests/cluster/guests/notifier.c, in Go.
package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"tercet"
)

func countOf(tx *tercet.Tx, key string) int {
	value, _ := tx.Get(key)
	count, _ := strconv.Atoi(string(value))
	return count
}

func addOne(tx *tercet.Tx, key string) string {
	count := strconv.Itoa(countOf(tx, key) + 1)
	tx.Put(key, []byte(count))
	return count
}

func runTimer(tx *tercet.Tx, timer tercet.Timer) error {
	addOne(tx, timer.Name)
	if _, isMended := tercet.Secret("mended"); timer.Name == "faulty" && !isMended {
		panic("faulty")
	}
	webhook := tercet.Webhook{URL: os.Getenv("HOOKS"), Body: timer.Payload}
	webhook.SigningKey, _ = tercet.Secret("signing")
	if timer.Name == "brief" {
		webhook.RetryFor = time.Second
	}
	tx.SendWebhook(webhook)
	return nil
}

func serve(out http.ResponseWriter, request *http.Request) {
	bytes, _ := io.ReadAll(request.Body)
	body, reply, isFound := string(bytes), []byte(nil), true
	if request.URL.Path == "/charge" {
		response, err := http.Post(body, "text/plain", strings.NewReader("{}"))
		if err != nil {
			http.Error(out, err.Error(), 500)
			return
		}
		response.Body.Close()
	}
	err := tercet.Transact(func(tx *tercet.Tx) error {
		switch request.URL.Path {
		case "/charge":
			reply = []byte(addOne(tx, "charges") + " " + os.Getenv("VERSION"))
		case "/set":
			name, delay, _ := strings.Cut(body, " ")
			span, _ := time.ParseDuration(delay + "ms")
			tx.SetTimer(name, time.Now().Add(span), []byte(name+" fired"))
		case "/cancel":
			tx.CancelTimer(body)
		case "/resend":
			tx.ResendWebhook(body)
		case "/discard":
			tx.DiscardWebhook(body)
		case "/send":
			tx.SendWebhook(tercet.Webhook{URL: body})
		case "/sign":
			tx.Put("key", nil)
			key, _ := tx.Get("key")
			tx.SendWebhook(tercet.Webhook{URL: body, SigningKey: key})
		case "/get":
			reply = []byte(strconv.Itoa(countOf(tx, body)))
		case "/secret":
			reply, isFound = tercet.Secret(body)
		case "/failed":
			tx.FailedWebhooks("", func(failed tercet.FailedWebhook) bool {
				reply = fmt.Appendln(reply, failed.ID, failed.Attempts, failed.LastStatus, failed.URL, string(failed.Body))
				return true
			})
		}
		return nil
	})
	if err != nil {
		out.WriteHeader(400)
	} else if !isFound {
		out.WriteHeader(404)
	}
	out.Write(reply)
}

func main() {
	tercet.OnTimer(runTimer)
	log.Fatal(tercet.Serve(http.HandlerFunc(serve)))
}
