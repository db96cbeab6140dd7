// The checkout of guests/README.md in Go: it asks an issuer before it approves a charge, and keeps
// its sum in the store.
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"tercet"
)

var issuer = &http.Client{
	Transport: tercet.Transport,
	Timeout:   2 * time.Second,
	// A redirect may lead to any page that says 200, which is no approval.
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// These say "not now" or "still at work", and nothing of the card.
var undecided = []int{408, 409, 425, 429}

// Returns the new sum.
func addToApproved(amount uint64) (sum uint64, err error) {
	err = tercet.Transact(func(tx *tercet.Tx) (err error) {
		if text, found := tx.Get("approved"); found {
			sum, err = strconv.ParseUint(string(text), 10, 64)
		}
		sum += amount
		tx.Put("approved", strconv.AppendUint(nil, sum, 10))
		return err
	})
	return sum, err
}

func charge(writer http.ResponseWriter, request *http.Request) {
	var asked struct{ Card, Amount uint64 }
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	question := fmt.Sprintf(`{"card":%d,"amount":%d}`, asked.Card, asked.Amount)
	response, err := issuer.Post(os.Getenv("ISSUER_URL"), "application/json", strings.NewReader(question))
	said := 0
	if err == nil {
		said = response.StatusCode
		response.Body.Close()
	} else {
		log.Print(err)
	}

	status, outcome := http.StatusBadGateway, "issuer_failed"
	if said == http.StatusOK {
		status, outcome = http.StatusOK, "approved"
		if _, err := addToApproved(asked.Amount); err != nil {
			panic(err)
		}
	} else if said/100 == 4 && !slices.Contains(undecided, said) {
		status, outcome = http.StatusPaymentRequired, "declined"
	}
	send(writer, status, map[string]any{"outcome": outcome, "issuer_status": said})
}

func send(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	json.NewEncoder(writer).Encode(body)
}

func main() {
	http.HandleFunc("POST /charge", charge)
	http.HandleFunc("GET /approved", func(writer http.ResponseWriter, _ *http.Request) {
		sum, err := addToApproved(0)
		if err != nil {
			panic(err)
		}
		send(writer, http.StatusOK, map[string]any{"approved": sum})
	})
	tercet.Ready()
	log.Fatal(tercet.Serve(nil))
}
