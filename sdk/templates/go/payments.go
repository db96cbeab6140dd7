// Payments that no crash or upgrade can lose or double. See docs/partners.md.
package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"tercet"
)

const orderLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-"

var errOtherPayment = errors.New("The order has another payment")

// pay serves POST /payments/ORDER, whose body goes to the bank.
func pay(reply http.ResponseWriter, request *http.Request) {
	order, bank := request.PathValue("order"), os.Getenv("BANK_URL")
	body, err := io.ReadAll(request.Body)
	if err != nil || order == "" || len(order) > 64 || strings.Trim(order, orderLetters) != "" {
		http.Error(reply, "An order has 1 to 64 letters, digits, _ or -", http.StatusBadRequest)
		return
	}
	if bank == "" {
		turnAway(reply, "Set BANK_URL and allow-call in tercet.toml")
		return
	}

	// The payment and its call are committed together, or not at all.
	err = tercet.Transact(func(tx *tercet.Tx) error {
		if known, isKnown := tx.Get("payment/" + order); !isKnown {
			tx.Put("payment/"+order, body)
			tx.Call(order, tercet.Call{URL: bank, Header: http.Header{"Content-Type": {"application/json"}}, Body: body})
		} else if !bytes.Equal(known, body) {
			return errOtherPayment
		}
		return nil
	})
	if err == errOtherPayment {
		http.Error(reply, err.Error(), http.StatusConflict)
		return
	} else if err != nil {
		turnAway(reply, err.Error())
		return
	}

	// Tercet keeps the client waiting, and replies with what book puts under these keys.
	reply.Header().Set("Content-Type", "application/json")
	reply.Header().Set("Tercet-Await", "outcome/"+order)
	reply.Header().Set("Tercet-Await-Status", "status/"+order)
	reply.WriteHeader(http.StatusAccepted)
	io.WriteString(reply, `{"state":"pending"}`)
}

// book commits exactly once for each call, in whichever program runs by then.
func book(tx *tercet.Tx, timer tercet.Timer) error {
	var state, status string
	switch result := timer.Result; {
	case result == nil: // An ordinary timer.
		return nil
	case result.Status/100 == 2 && result.Status != http.StatusAccepted: // That means "pending".
		state, status = "approved", "200"
	case result.Status == http.StatusPaymentRequired:
		state, status = "declined", "402"
	case result.Outcome == tercet.NotSent:
		state, status = "not sent", "502"
	default: // The card may have been charged. Ask the bank before you try again.
		state, status = "unknown", "502"
	}
	tx.Put("outcome/"+timer.Name, fmt.Appendf(nil, `{"state":%q}`, state))
	tx.Put("status/"+timer.Name, []byte(status))
	return nil
}

// Nothing was charged, so these headers let the client use its Idempotency-Key again.
func turnAway(reply http.ResponseWriter, reason string) {
	reply.Header().Set("Retry-After", "1")
	reply.Header().Set("Tercet-Nothing-Done", "true")
	http.Error(reply, reason, http.StatusServiceUnavailable)
}
