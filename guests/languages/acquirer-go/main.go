// An acquirer: it takes merchants' card payments to the issuer. See docs/acquirer.md.
package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"tercet"
)

var (
	partners = &http.Client{
		Transport: tercet.Transport,
		Timeout:   8 * time.Second,
		// A redirect may lead to any page that says 200, which is no approval.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	errRepeated = errors.New("the order has a payment already")
)

type payment struct {
	Merchant   string `json:"merchant"`
	Order      string `json:"order"`
	Amount     uint32 `json:"amount"`
	SealedCard []byte `json:"sealedCard"`
	IssuerKey  string `json:"issuerKey"` // The Idempotency-Key of every attempt to charge it.
}

func (p payment) id() string { return p.Merchant + "/" + p.Order }

func (p payment) receipt(state string) []byte {
	return must(json.Marshal(struct {
		Order  string `json:"order"`
		Amount uint32 `json:"amount"`
		State  string `json:"state"`
	}{p.Order, p.Amount, state}))
}

// A charge is the body of a merchant's request, and of a call to the fraud guest or the issuer.
type charge struct {
	Order  string `json:"order"`
	Card   string `json:"card"`
	Amount uint32 `json:"amount"`
}

func (c charge) isValid() bool {
	return c.Order != "" && len(c.Order) <= 64 && !strings.Contains(c.Order, "/") && c.Amount > 0 &&
		len(c.Card) >= 12 && len(c.Card) <= 19 && strings.Trim(c.Card, "0123456789") == ""
}

// ask posts a charge to a partner, which says 200 or 402. After an error it may have acted.
func ask(partner, key string, body charge) (isAccepted bool, err error) {
	request := must(http.NewRequest("POST", partner, bytes.NewReader(must(json.Marshal(body)))))
	request.Header.Set("Content-Type", "application/json")
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := partners.Do(request)
	if err != nil {
		return false, err
	}
	response.Body.Close()
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusPaymentRequired {
		return false, errors.New(response.Status)
	}
	return response.StatusCode == http.StatusOK, nil
}

// book gives a payment its outcome. The webhook stands or falls with that.
func book(tx *tercet.Tx, p payment, state string) {
	tx.Put("state/"+p.id(), []byte(state))
	tx.CancelTimer(p.id())
	tx.SendWebhook(tercet.Webhook{
		URL:        os.Getenv("WEBHOOKS_URL") + url.PathEscape(p.Merchant),
		Header:     http.Header{"Content-Type": {"application/json"}},
		Body:       p.receipt(state),
		SigningKey: []byte(derive("webhook-key", p.Merchant)),
	})
}

// record stores a new payment before the issuer hears of it, with a timer that will see it through.
func record(p payment, isTrusted bool) error {
	return tercet.Transact(func(tx *tercet.Tx) error {
		if _, isKnown := tx.Get("state/" + p.id()); isKnown {
			return errRepeated
		}
		tx.Put("payment/"+p.id(), must(json.Marshal(p)))
		if isTrusted {
			tx.Put("state/"+p.id(), []byte("charging"))
			planRetry(tx, p.id(), 0)
		} else {
			book(tx, p, "blocked")
		}
		return nil
	})
}

// settle asks the issuer, books its verdict, and returns the payment's state. It is safe to repeat.
func settle(p payment, card string) string {
	state := "declined"
	isApproved, err := ask(os.Getenv("ISSUER_URL"), p.IssuerKey, charge{p.Order, card, p.Amount})
	if isApproved {
		state = "approved"
	}
	if err == nil {
		err = tercet.Transact(func(tx *tercet.Tx) error {
			if before, _ := tx.Get("state/" + p.id()); string(before) == "charging" {
				book(tx, p, state)
			}
			return nil
		})
	}
	if err != nil {
		log.Printf("%s is left to its timer: %v", p.id(), err)
		return "charging"
	}
	return state
}

// planRetry sets a payment's timer to 10 s, doubled so many times. Its payload is that digit.
func planRetry(tx *tercet.Tx, id string, doublings byte) {
	tx.SetTimer(id, time.Now().Add(10*time.Second<<doublings), []byte{'0' + doublings})
}

func retry(tx *tercet.Tx, timer tercet.Timer) error {
	var p payment
	stored, _ := tx.Get("payment/" + timer.Name)
	if err := json.Unmarshal(stored, &p); err != nil {
		return err
	}
	card, err := openCard(p.SealedCard, p.id())
	if err != nil {
		return err
	}
	planRetry(tx, p.id(), min(timer.Payload[0]-'0'+1, 8))
	go settle(p, string(card))
	return nil
}

func pay(writer http.ResponseWriter, request *http.Request) {
	merchant, isKnown := merchantOf(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	if !isKnown {
		turnAway(writer, http.StatusUnauthorized, "the token is not valid")
		return
	}
	var asked charge
	if json.Unmarshal(must(io.ReadAll(request.Body)), &asked) != nil || !asked.isValid() {
		http.Error(writer, "give an order, a card and an amount", http.StatusBadRequest)
		return
	}
	// Tercet gives a call to another guest a key of its own, and carries it out once.
	isTrusted, err := ask(os.Getenv("FRAUD_URL"), "", charge{asked.Order, derive("card-key", asked.Card), asked.Amount})
	if err != nil {
		turnAway(writer, http.StatusServiceUnavailable, "the fraud check failed")
		return
	}
	p := payment{Merchant: merchant, Order: asked.Order, Amount: asked.Amount, IssuerKey: hex.EncodeToString(random(16))}
	p.SealedCard = sealCard(asked.Card, p.id())
	if err := record(p, isTrusted); err == errRepeated {
		http.Error(writer, err.Error(), http.StatusConflict)
		return
	} else if err != nil {
		turnAway(writer, http.StatusServiceUnavailable, "the payment could not be stored")
		return
	}
	state := "blocked"
	if isTrusted {
		state = settle(p, asked.Card)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Write(p.receipt(state))
}

// turnAway frees the request's Idempotency-Key, so it is only for one that has charged nothing.
func turnAway(writer http.ResponseWriter, status int, reason string) {
	writer.Header().Set("Tercet-Nothing-Done", "true")
	writer.Header().Set("Retry-After", "1")
	http.Error(writer, reason, status)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	tercet.OnTimer(retry)
	http.HandleFunc("POST /payments", pay)
	log.Fatal(tercet.Serve(nil))
}
