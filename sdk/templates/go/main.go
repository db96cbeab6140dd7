package main

import (
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync/atomic"

	"tercet"
)

// Variables outlive the crash of any host. Only an upgrade needs them in a file.
const saved = "/data/issued"

var issued atomic.Int64

func load() error {
	text, err := os.ReadFile(saved)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	count, err := strconv.ParseInt(string(text), 10, 64)
	issued.Store(count)
	return err
}

func save() error {
	return os.WriteFile(saved, strconv.AppendInt(nil, issued.Load(), 10), 0o600)
}

func handle(reply http.ResponseWriter, _ *http.Request) {
	number := issued.Add(1)
	fmt.Println("Issued number", number)
	fmt.Fprintf(reply, "Ticket %d\n", number)
}

func main() {
	if err := load(); err != nil {
		log.Fatal(err)
	}
	tercet.OnUpgrade(save)
	log.Fatal(tercet.Serve(http.HandlerFunc(handle)))
}
