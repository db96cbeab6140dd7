package main

import (
	"net/http"
	"strconv"
	"strings"

	"tercet"
)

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

// The states of a payment.
const (
	authorized uint64 = iota
	captured
	voided
	refunded
)

// They are fixed at the first start.
type settings struct{ accounts, balance, capacity uint64 }

type account struct{ number, balance, held uint64 }

// The ledger in one transaction. docs/languages.md lists its keys.
type ledger struct {
	*tercet.Tx
	settings
}

func keyOf(prefix string, number uint64) string { return prefix + strconv.FormatUint(number, 10) }

// Every value is numbers with commas between. If there is no such key, they are left as they are.
func (book ledger) load(key string, numbers ...*uint64) bool {
	value, found := book.Get(key)
	if !found {
		return false
	}
	rest := string(value)
	for _, number := range numbers {
		var word string
		var err error
		word, rest, _ = strings.Cut(rest, ",")
		if *number, err = strconv.ParseUint(word, 10, 64); err != nil {
			panic(err)
		}
	}
	return true
}

func (book ledger) save(key string, numbers ...uint64) {
	value := make([]byte, 0, 64)
	for _, number := range numbers {
		value = append(strconv.AppendUint(value, number, 10), ',')
	}
	book.Put(key, value[:len(value)-1])
}

func (book ledger) count(key string) (count uint64) {
	book.load(key, &count)
	book.save(key, count+1)
	return count + 1
}

func (book ledger) account(number uint64) *account {
	found := &account{number, book.balance, 0}
	book.load(keyOf("account/", number), &found.balance, &found.held)
	return found
}

// If the numbers are equal, so are the pointers.
func (book ledger) pair(first, second uint64) (_, _ *account, _ *refusal) {
	if max(first, second) >= book.accounts {
		return nil, nil, unknownAccount
	}
	one := book.account(first)
	if first == second {
		return one, one, nil
	}
	return one, book.account(second), nil
}

// Moves money within the accounts that are named last, and saves them.
func (book ledger) move(from, to *uint64, amount uint64, changed ...*account) *refusal {
	if *from < amount {
		return insufficientFunds
	}
	*from -= amount
	*to += amount
	for _, each := range changed {
		book.save(keyOf("account/", each.number), each.balance, each.held)
	}
	return nil
}

func (book ledger) transfer(from, to, amount uint64) (payer, payee *account, refused *refusal) {
	if payer, payee, refused = book.pair(from, to); refused != nil {
		return nil, nil, refused
	}
	return payer, payee, book.move(&payer.balance, &payee.balance, amount, payer, payee)
}

func (book ledger) authorize(from, merchant, amount uint64) (number uint64, _ *account, _ *refusal) {
	if max(from, merchant) >= book.accounts {
		return 0, nil, unknownAccount
	}
	payer := book.account(from)
	if refused := book.move(&payer.balance, &payer.held, amount, payer); refused != nil {
		return 0, nil, refused
	}
	number = book.count("payments")
	book.save(keyOf("payment/", number), authorized, from, merchant, amount)
	if number > book.capacity {
		// The oldest makes way. If it is still authorized, it expires.
		if _, _, refused := book.advance(number-book.capacity, voided); refused == nil {
			payer = book.account(from)
		}
		book.Delete(keyOf("payment/", number-book.capacity))
	}
	return number, payer, nil
}

func (book ledger) advance(number, next uint64) (payer, merchant *account, _ *refusal) {
	var state, first, second, amount uint64
	if !book.load(keyOf("payment/", number), &state, &first, &second, &amount) {
		return nil, nil, unknownPayment
	}
	payer, merchant, _ = book.pair(first, second)
	needed, from, to := authorized, &payer.held, &payer.balance
	switch next {
	case captured:
		to = &merchant.balance
	case refunded:
		needed, from = captured, &merchant.balance
	}
	if state != needed {
		return nil, nil, wrongState
	}
	if refused := book.move(from, to, amount, payer, merchant); refused != nil {
		return nil, nil, refused
	}
	book.save(keyOf("payment/", number), next, first, second, amount)
	return payer, merchant, nil
}

func (book ledger) total() (total uint64) {
	untouched := book.accounts
	book.Keys("account/", "", func(key string) bool {
		var balance, held uint64
		book.load(key, &balance, &held)
		total += balance + held
		untouched--
		return true
	})
	return total + untouched*book.balance
}
