package main

import "net/http"

// A refusal is a request that fails, and changes nothing.
type refusal struct {
	status int
	name   string
}

var (
	unknownPath       = &refusal{http.StatusNotFound, "unknown_path"}
	wrongMethod       = &refusal{http.StatusMethodNotAllowed, "wrong_method"}
	malformedBody     = &refusal{http.StatusBadRequest, "malformed_body"}
	unknownAccount    = &refusal{http.StatusNotFound, "unknown_account"}
	unknownPayment    = &refusal{http.StatusNotFound, "unknown_payment"}
	wrongState        = &refusal{http.StatusConflict, "wrong_state"}
	insufficientFunds = &refusal{http.StatusPaymentRequired, "insufficient_funds"}
)

type state uint32

const (
	authorized state = iota
	captured
	voided
	refunded
)

type account struct{ Balance, Held uint64 }

type payment struct {
	Amount            uint64
	Account, Merchant uint32
	State             state
}

type ledger struct {
	Requests    uint64
	Accounts    []account
	Capacity    uint64
	Payments    []payment // A ring: payment N is at N-1 modulo the capacity.
	LastPayment uint64
}

func newLedger(accounts, balance, capacity uint64) *ledger {
	book := &ledger{Accounts: make([]account, accounts), Capacity: capacity}
	for i := range book.Accounts {
		book.Accounts[i].Balance = balance
	}
	return book
}

func (book *ledger) has(number uint64) bool { return number < uint64(len(book.Accounts)) }

func move(from, to *uint64, amount uint64) *refusal {
	if *from < amount {
		return insufficientFunds
	}
	*from -= amount
	*to += amount
	return nil
}

func (book *ledger) transfer(from, to, amount uint64) *refusal {
	if !book.has(from) || !book.has(to) {
		return unknownAccount
	}
	return move(&book.Accounts[from].Balance, &book.Accounts[to].Balance, amount)
}

func (book *ledger) authorize(payer, merchant, amount uint64) *refusal {
	if !book.has(payer) || !book.has(merchant) {
		return unknownAccount
	}
	from := &book.Accounts[payer]
	if refused := move(&from.Balance, &from.Held, amount); refused != nil {
		return refused
	}
	if book.LastPayment < book.Capacity {
		book.Payments = append(book.Payments, payment{})
	}
	book.Payments[book.LastPayment%book.Capacity] =
		payment{amount, uint32(payer), uint32(merchant), authorized}
	book.LastPayment++
	return nil
}

func (book *ledger) advance(number uint64, next state) (payer, merchant *account, _ *refusal) {
	if number == 0 || number > book.LastPayment || book.LastPayment-number >= book.Capacity {
		return nil, nil, unknownPayment
	}
	paid := &book.Payments[(number-1)%book.Capacity]
	payer, merchant = &book.Accounts[paid.Account], &book.Accounts[paid.Merchant]
	needed, from, to := authorized, &payer.Held, &payer.Balance
	switch next {
	case captured:
		to = &merchant.Balance
	case refunded:
		needed, from = captured, &merchant.Balance
	}
	if paid.State != needed {
		return nil, nil, wrongState
	}
	if refused := move(from, to, paid.Amount); refused != nil {
		return nil, nil, refused
	}
	paid.State = next
	return payer, merchant, nil
}

func (book *ledger) total() (total uint64) {
	for _, each := range book.Accounts {
		total += each.Balance + each.Held
	}
	return total
}
