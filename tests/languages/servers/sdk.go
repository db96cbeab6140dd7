//go:build sdk

package main

import (
	"log"

	"tercet"
)

func main() {
	addRoutes()
	log.Fatal(tercet.Serve(nil))
}
