// The part of tests/cluster/guests/payer.c that stored_call_cases.py uses, in Go.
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

func setting(name string) int {
	number, _ := strconv.Atoi(os.Getenv(name))
	return number
}

func book(tx *tercet.Tx, timer tercet.Timer) error {
	result, isCut := timer.Result, 0
	if result.IsCut {
		isCut = 1
	}
	var headers strings.Builder
	result.Header.Write(&headers)
	outcome := map[tercet.Outcome]string{tercet.Answered: "answered", tercet.NotSent: "not-sent", tercet.Unknown: "unknown"}[result.Outcome]
	before, _ := tx.Get("booked/" + timer.Name)
	tx.Put("booked/"+timer.Name, fmt.Appendf(before, "%s %s %d %d [%s] [%s] %s\n", os.Getenv("VERSION"), outcome,
		result.Status, isCut, timer.Payload, headers.String(), result.Body))
	if result.Status == http.StatusPaymentRequired {
		tx.Put("status/"+timer.Name, []byte("402"))
	}
	return nil
}

func serve(out http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	name, reply := string(body), []byte(nil)
	call := tercet.Call{URL: os.Getenv("BANK"), Header: http.Header{"Card": {"4242"}}, Body: body, Payload: []byte("note"),
		Timeout: time.Duration(setting("TIMEOUT_MS")) * time.Millisecond, ResultRoom: setting("ROOM")}
	err := tercet.Transact(func(tx *tercet.Tx) error {
		switch request.URL.Path {
		case "/nowhere":
			call.Timeout = 2 * time.Minute
			fallthrough
		case "/pay":
			tx.Call(name, call)
			tx.CancelTimer(name)
		case "/get":
			reply, _ = tx.Get(name)
		case "/hook":
			tx.SendWebhook(tercet.Webhook{URL: os.Getenv("BANK"), Body: body})
		case "/withdraw":
			tx.WaitingWebhooks("", func(waiting tercet.FailedWebhook) bool {
				if string(waiting.Body) == name {
					tx.DiscardWebhook(waiting.ID)
					reply = append(reply, waiting.ID...)
				}
				return true
			})
		}
		return nil
	})
	if err != nil {
		http.Error(out, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if request.URL.Path == "/pay" {
		out.Header().Set("Tercet-Await", "booked/"+name)
		out.Header().Set("Tercet-Await-Status", "status/"+name)
		out.WriteHeader(http.StatusAccepted)
	}
	out.Write(reply)
}

func main() {
	tercet.OnTimer(book)
	log.Fatal(tercet.Serve(http.HandlerFunc(serve)))
}
