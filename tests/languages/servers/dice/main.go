// Replies with a number from each of Go's own generators.
package main

import (
	"fmt"
	"log"
	"math/rand"
	second "math/rand/v2"
	"net/http"

	"tercet"
)

func main() {
	log.Fatal(tercet.Serve(http.HandlerFunc(func(reply http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(reply, rand.Int63(), rand.Uint64(), second.Uint64())
	})))
}
