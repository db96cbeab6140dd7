package main

import (
	"fmt"
	"log"
	"net/http"
	"strconv"

	"tercet"
)

// A crash or an upgrade empties the variables. What must last goes in the store.
func issue(reply http.ResponseWriter, _ *http.Request) {
	var number int
	err := tercet.Transact(func(tx *tercet.Tx) (err error) {
		if issued, found := tx.Get("issued"); found {
			number, err = strconv.Atoi(string(issued))
		}
		number++
		tx.Put("issued", []byte(strconv.Itoa(number)))
		return err
	})
	if err != nil {
		http.Error(reply, err.Error(), http.StatusInternalServerError)
		return
	}
	fmt.Println("Issued number", number)
	fmt.Fprintf(reply, "Ticket %d\n", number)
}

func main() {
	http.HandleFunc("/", issue)
	http.HandleFunc("POST /payments/{order...}", pay)
	tercet.OnTimer(book)
	// If a new program fails before this, its upgrade is undone.
	tercet.Ready()
	log.Fatal(tercet.Serve(nil))
}
