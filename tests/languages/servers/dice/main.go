// Replies with a number from each of Go's own generators, and with bytes of /dev/urandom.
package main

import (
	"fmt"
	"io"
	"log"
	"math/rand"
	second "math/rand/v2"
	"net/http"
	"os"

	"tercet"
)

func main() {
	log.Fatal(tercet.Serve(http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		device, err := os.Open("/dev/urandom")
		if err != nil {
			panic(err)
		}
		defer device.Close()
		var bytes [8]byte
		if _, err := io.ReadFull(device, bytes[:]); err != nil {
			panic(err)
		}
		fmt.Fprintf(reply, "%d %d %d %x", rand.Int63(), rand.Uint64(), second.Uint64(), bytes)
	})))
}
