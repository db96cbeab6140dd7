// Pays with Go's net/http, as pay.mjs does with Node's clients.
package main

import (
	"bufio"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"time"
)

// Returns whether the charge was taken, or false if it should be tried again.
func try(origin, number string) bool {
	form := strings.NewReader("amount=1&description=" + number)
	request, err := http.NewRequest("POST", origin+"/g/shop/v1/charges", form)
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+os.Getenv("TOKEN"))
	request.Header.Set("Idempotency-Key", "charge-"+number)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode == 503 || response.StatusCode == 504 {
		return false
	}
	if response.StatusCode != 200 || response.ProtoMajor != 2 {
		log.Fatalf("%s %s: %s", response.Proto, response.Status, body)
	}
	fmt.Printf("%s\n", body)
	return true
}

func main() {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		go func(number string) {
			for !try(os.Args[1], number) {
				time.Sleep(100 * time.Millisecond)
			}
		}(lines.Text())
	}
}
