// Decodes each request's body in the way that its path names, and then walks the result as programs do.
package main

import (
	"encoding/json"
	"encoding/xml"
	"fmt"
	"io"
	"log"
	"net/http"
	"reflect"

	"tercet"
)

type tree struct {
	Next *tree `json:"a" xml:"a"`
}

// Each level takes more calls than in any type without methods.
type custom struct{ next map[string]*custom }

func (value *custom) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, &value.next) }
func (value *custom) MarshalJSON() ([]byte, error)    { return json.Marshal(value.next) }

func main() {
	log.Fatal(tercet.Serve(http.HandlerFunc(func(reply http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		value, decode := any(new(any)), json.Unmarshal
		switch request.URL.Path {
		case "/tree":
			value = new(tree)
		case "/custom":
			value = new(custom)
		case "/xml":
			value, decode = new(tree), xml.Unmarshal
		}
		if err := decode(body, value); err != nil {
			http.Error(reply, err.Error(), http.StatusBadRequest)
			return
		}
		// The first turn grows the goroutine's stack, which hides calls from the host as it happens.
		for range 2 {
			json.Marshal(value)
			fmt.Fprint(io.Discard, reflect.ValueOf(value).Elem())
		}
		if request.URL.Path == "/xml" {
			xml.Marshal(value)
		}
		decode(body, reflect.New(reflect.TypeOf(value).Elem()).Interface())
	})))
}
