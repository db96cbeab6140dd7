// The ledger of docs/payments.md, as a Go team would write it: net/http and encoding/json.
package main

import (
	"encoding/gob"
	"errors"
	"io/fs"
	"log"
	"os"
	"strconv"

	"tercet"
)

const (
	savedPath      = "/data/ledger.gob"
	paymentsPerMiB = 65536
)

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

// The file is out of date from the next request on, so no later start may find it.
func load() (*ledger, error) {
	file, err := os.Open(savedPath)
	if errors.Is(err, fs.ErrNotExist) {
		return newLedger(setting("ACCOUNTS", 1000), setting("BALANCE", 1000000),
			max(setting("STATE_MIB", 1), 1)*paymentsPerMiB), nil
	} else if err != nil {
		return nil, err
	}
	book := &ledger{}
	return book, errors.Join(gob.NewDecoder(file).Decode(book), file.Close(), os.Remove(savedPath))
}

func (book *ledger) save() error {
	file, err := os.Create(savedPath)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(book), file.Close())
}

func main() {
	book, err := load()
	if err != nil {
		log.Fatal(err)
	}
	tercet.OnUpgrade(book.save)
	log.Fatal(serve((&api{book: book}).routes()))
}
