// The ledger of guests/payments/README.md, as a Go team would write it: net/http and encoding/json.
package main

import (
	"log"
	"os"
	"strconv"

	"tercet"
)

const paymentsPerMiB = 65536

func setting(name string, usual uint64) uint64 {
	text, given := os.LookupEnv(name)
	if !given {
		return usual
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		log.Fatalf("%s is not a whole number", name)
	}
	return value
}

func main() {
	first := settings{setting("ACCOUNTS", 1000), setting("BALANCE", 1000000),
		max(setting("STATE_MIB", 1), 1) * paymentsPerMiB}
	err := tercet.Transact(func(tx *tercet.Tx) error {
		if book := (ledger{Tx: tx}); !book.load("settings", &first.accounts, &first.balance, &first.capacity) {
			book.save("settings", first.accounts, first.balance, first.capacity)
		}
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}
	tercet.Ready()
	log.Fatal(serve(routes(first)))
}
