// The checkout of docs/payments.md in Go: it asks an issuer before it approves a charge, and keeps
// its sum through upgrades.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"tercet"
)

const savedPath = "/data/approved"

var (
	issuer   = &http.Client{Transport: tercet.Transport, Timeout: 2 * time.Second}
	approved atomic.Uint64
)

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
		approved.Add(asked.Amount)
	} else if said/100 == 4 {
		status, outcome = http.StatusPaymentRequired, "declined"
	}
	send(writer, status, map[string]any{"outcome": outcome, "issuer_status": said})
}

func send(writer http.ResponseWriter, status int, body any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	json.NewEncoder(writer).Encode(body)
}

func load() error {
	text, err := os.ReadFile(savedPath)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	sum, err := strconv.ParseUint(string(text), 10, 64)
	approved.Store(sum)
	return err
}

func save() error {
	return os.WriteFile(savedPath, strconv.AppendUint(nil, approved.Load(), 10), 0o600)
}

func main() {
	if err := load(); err != nil {
		log.Fatal(err)
	}
	tercet.OnUpgrade(save)
	http.HandleFunc("POST /charge", charge)
	http.HandleFunc("GET /approved", func(writer http.ResponseWriter, _ *http.Request) {
		send(writer, http.StatusOK, map[string]any{"approved": approved.Load()})
	})
	log.Fatal(tercet.Serve(nil))
}
