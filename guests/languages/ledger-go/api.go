package main

import (
	"encoding/json"
	"io"
	"net/http"
	"strconv"
	"sync"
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

type api struct {
	sync.Mutex
	book *ledger
}

type endpoint func(*http.Request, *reply) *refusal

func (api *api) routes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/transfer", api.serve(post(api.transfer)))
	mux.Handle("/authorize", api.serve(post(api.authorize)))
	mux.Handle("/capture", api.serve(post(api.advanceTo(captured))))
	mux.Handle("/void", api.serve(post(api.advanceTo(voided))))
	mux.Handle("/refund", api.serve(post(api.advanceTo(refunded))))
	mux.Handle("/balance/{id...}", api.serve(get(api.balance)))
	mux.Handle("/total", api.serve(get(api.total)))
	mux.Handle("/", api.serve(func(*http.Request, *reply) *refusal { return unknownPath }))
	return mux
}

// A reply points into the ledger, so it is encoded under the lock.
func (api *api) serve(handle endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		api.Lock()
		defer api.Unlock()
		api.book.Requests++
		answer := &reply{Seq: api.book.Requests}
		writer.Header().Set("Content-Type", "application/json")
		if refused := handle(request, answer); refused != nil {
			answer.Error = refused.name
			writer.WriteHeader(refused.status)
		}
		body, _ := json.Marshal(answer)
		writer.Write(body)
	}
}

func get(handle endpoint) endpoint {
	return func(request *http.Request, answer *reply) *refusal {
		if request.Method != http.MethodGet {
			return wrongMethod
		}
		return handle(request, answer)
	}
}

func post(handle func(*order, *reply) *refusal) endpoint {
	return func(request *http.Request, answer *reply) *refusal {
		if request.Method != http.MethodPost {
			return wrongMethod
		}
		var asked order
		body, err := io.ReadAll(request.Body)
		if err != nil || json.Unmarshal(body, &asked) != nil {
			return malformedBody
		}
		return handle(&asked, answer)
	}
}

func (api *api) transfer(asked *order, answer *reply) *refusal {
	if asked.From == nil || asked.To == nil || asked.Amount == 0 {
		return malformedBody
	}
	if refused := api.book.transfer(*asked.From, *asked.To, asked.Amount); refused != nil {
		return refused
	}
	answer.FromBalance = &api.book.Accounts[*asked.From].Balance
	answer.ToBalance = &api.book.Accounts[*asked.To].Balance
	return nil
}

func (api *api) authorize(asked *order, answer *reply) *refusal {
	if asked.Account == nil || asked.Merchant == nil || asked.Amount == 0 {
		return malformedBody
	}
	if refused := api.book.authorize(*asked.Account, *asked.Merchant, asked.Amount); refused != nil {
		return refused
	}
	answer.Payment, answer.Balance = api.book.LastPayment, &api.book.Accounts[*asked.Account].Balance
	return nil
}

func (api *api) advanceTo(next state) func(*order, *reply) *refusal {
	return func(asked *order, answer *reply) *refusal {
		if asked.Payment == nil {
			return malformedBody
		}
		payer, merchant, refused := api.book.advance(*asked.Payment, next)
		if refused == nil {
			answer.Balance, answer.MerchantBalance = &payer.Balance, &merchant.Balance
		}
		return refused
	}
}

func (api *api) balance(request *http.Request, answer *reply) *refusal {
	number, err := strconv.ParseUint(request.PathValue("id"), 10, 64)
	if err != nil || !api.book.has(number) {
		return unknownAccount
	}
	answer.Balance, answer.Held = &api.book.Accounts[number].Balance, &api.book.Accounts[number].Held
	return nil
}

func (api *api) total(_ *http.Request, answer *reply) *refusal {
	total := api.book.total()
	answer.Total = &total
	return nil
}
