package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"

	"tercet"
)

type order struct {
	From     *uint64 `json:"from"`
	To       *uint64 `json:"to"`
	Account  *uint64 `json:"account"`
	Merchant *uint64 `json:"merchant"`
	Payment  *uint64 `json:"payment"`
	Amount   uint64  `json:"amount"`
}

type reply struct {
	Seq             uint64  `json:"seq"`
	Error           string  `json:"error,omitempty"`
	FromBalance     *uint64 `json:"from_balance,omitempty"`
	ToBalance       *uint64 `json:"to_balance,omitempty"`
	Payment         uint64  `json:"payment,omitempty"`
	Balance         *uint64 `json:"balance,omitempty"`
	Held            *uint64 `json:"held,omitempty"`
	MerchantBalance *uint64 `json:"merchant_balance,omitempty"`
	Total           *uint64 `json:"total,omitempty"`
}

type endpoint func(ledger, *http.Request, *reply) *refusal

func routes(first settings) http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]endpoint{
		"/transfer":        post(transfer),
		"/authorize":       post(authorize),
		"/capture":         post(advanceTo(captured)),
		"/void":            post(advanceTo(voided)),
		"/refund":          post(advanceTo(refunded)),
		"/balance/{id...}": get(balance),
		"/total":           get(total),
		"/":                func(ledger, *http.Request, *reply) *refusal { return unknownPath },
	} {
		mux.Handle(pattern, inTransaction(first, handle))
	}
	return mux
}

// A refused request commits too, since it is counted.
func inTransaction(first settings, handle endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var answer reply
		var refused *refusal
		err := tercet.Transact(func(tx *tercet.Tx) error {
			book := ledger{tx, first}
			answer.Seq = book.count("requests")
			refused = handle(book, request, &answer)
			return nil
		})
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		if refused != nil {
			answer.Error = refused.name
			writer.WriteHeader(refused.status)
		}
		body, _ := json.Marshal(&answer)
		writer.Write(body)
	}
}

func get(handle endpoint) endpoint {
	return func(book ledger, request *http.Request, answer *reply) *refusal {
		if request.Method != http.MethodGet {
			return wrongMethod
		}
		return handle(book, request, answer)
	}
}

// The whole body is there before a handler starts, so reading it does not wait.
func post(handle func(ledger, *order, *reply) *refusal) endpoint {
	return func(book ledger, request *http.Request, answer *reply) *refusal {
		if request.Method != http.MethodPost {
			return wrongMethod
		}
		var asked order
		body, err := io.ReadAll(request.Body)
		if err != nil || json.Unmarshal(body, &asked) != nil {
			return malformedBody
		}
		return handle(book, &asked, answer)
	}
}

func transfer(book ledger, asked *order, answer *reply) *refusal {
	if asked.From == nil || asked.To == nil || asked.Amount == 0 {
		return malformedBody
	}
	payer, payee, refused := book.transfer(*asked.From, *asked.To, asked.Amount)
	if refused == nil {
		answer.FromBalance, answer.ToBalance = &payer.balance, &payee.balance
	}
	return refused
}

func authorize(book ledger, asked *order, answer *reply) *refusal {
	if asked.Account == nil || asked.Merchant == nil || asked.Amount == 0 {
		return malformedBody
	}
	number, payer, refused := book.authorize(*asked.Account, *asked.Merchant, asked.Amount)
	if refused == nil {
		answer.Payment, answer.Balance = number, &payer.balance
	}
	return refused
}

func advanceTo(next uint64) func(ledger, *order, *reply) *refusal {
	return func(book ledger, asked *order, answer *reply) *refusal {
		if asked.Payment == nil {
			return malformedBody
		}
		payer, merchant, refused := book.advance(*asked.Payment, next)
		if refused == nil {
			answer.Balance, answer.MerchantBalance = &payer.balance, &merchant.balance
		}
		return refused
	}
}

func balance(book ledger, request *http.Request, answer *reply) *refusal {
	number, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil || number >= book.accounts {
		return unknownAccount
	}
	found := book.account(number)
	answer.Balance, answer.Held = &found.balance, &found.held
	return nil
}

func total(book ledger, _ *http.Request, answer *reply) *refusal {
	total := book.total()
	answer.Total = &total
	return nil
}
