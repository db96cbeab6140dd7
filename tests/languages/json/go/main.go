// Describes what encoding/json makes of each text, as a guest and outside Tercet. The texts are lines
// of hex, and each gives one line.
package main

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"runtime"
	"testing/iotest"
	"time"

	"tercet"
)

// It notes each call, and fails for any text with a 9.
type noted struct{ Calls []string }

func (own *noted) UnmarshalJSON(text []byte) error {
	if own.Calls = append(own.Calls, string(text)); bytes.Contains(text, []byte("9")) {
		return json.Unmarshal(text, new(struct{ Inner bool }))
	}
	return nil
}

// Only an addressable one has these methods.
type code struct{ Text string }

func (own *code) UnmarshalText(text []byte) error { own.Text += string(text); return nil }
func (own *code) MarshalText() ([]byte, error)    { return []byte("code " + own.Text), nil }

type item struct {
	Sku   string `json:"sku"`
	SKU   string `json:",omitempty"`
	Price int16  `json:"price,omitempty"`
	Taxed *bool
}

type claims struct {
	Subject string `json:"sub,omitempty"`
	Expiry  uint32 `json:"exp"`
}

// Extra is embedded by a pointer.
type Extra struct{ Depth int8 }

type order struct {
	claims
	From      *uint64 `json:"from"`
	Reference string  `json:"reference,omitempty"`
	Referencx int32
	Items     []item `json:"items,omitempty"`
	Rate      float64
	Small     float32 `json:",omitempty"`
	Pair      [2]uint8
	Sealed    []byte
	When      *time.Time
	Tags      map[string]any
	Labels    map[string]string
	ByName    map[string]*item
	ByNumber  map[int]bool
	Any       any
	Noted     noted
	Notes     []*noted
	Code      code
	Codes     **code
	Raw       json.RawMessage
	Number    json.Number
	Next      *order `json:",omitempty"`
	Unusual   struct {
		*Extra
		Cents int `json:",string"`
	}
}

func prefilled() any {
	return &order{From: new(uint64), Items: make([]item, 1, 2), Tags: map[string]any{"old": 1}, Any: &item{Price: 7}}
}

var targets = []func() any{
	func() any { return new(order) }, prefilled, func() any { return new(any) }, func() any { return new(*item) },
	func() any { return new([]int64) }, func() any { return new([]string) }, func() any { return new([]float64) },
	func() any { return new(map[string][]uint) }, func() any { return new(noted) }, func() any { return item{} },
}

func describeError(out io.Writer, err error) {
	var mismatch *json.UnmarshalTypeError
	var syntax *json.SyntaxError
	if errors.As(err, &mismatch) {
		fmt.Fprint(out, mismatch.Offset)
	} else if errors.As(err, &syntax) {
		fmt.Fprint(out, syntax.Offset)
	}
	fmt.Fprint(out, err, " ")
}

// The number picks the options.
func describe(out io.Writer, text []byte, number int) {
	for _, target := range []func() any{targets[0], targets[2], targets[number%len(targets)]} {
		value := target()
		describeError(out, json.Unmarshal(text, value))
		if whole, isOrder := value.(*order); isOrder && number%3 == 0 {
			value = *whole
		}
		again, err := json.Marshal(value)
		out.Write(again)
		describeError(out, err)
	}

	var source io.Reader = bytes.NewReader(text)
	switch number % 7 {
	case 0:
		source = io.MultiReader(bytes.NewReader(text[:len(text)/2]), bytes.NewReader(text[len(text)/2:]))
	case 1:
		source = iotest.DataErrReader(io.MultiReader(source, iotest.ErrReader(os.ErrClosed)))
	case 2:
		source = io.MultiReader(source, bytes.NewReader([]byte("7 x")))
	}
	decoder, again := json.NewDecoder(source), new(bytes.Buffer)
	encoder := json.NewEncoder(again)
	if encoder.SetEscapeHTML(number%5 < 2); number%5 == 0 {
		decoder.DisallowUnknownFields()
	} else if number%5 > 2 {
		decoder.UseNumber()
	}
	for _, value := range []any{targets[number%3](), new(any), new(any)} {
		describeError(out, decoder.Decode(value))
		describeError(out, encoder.Encode(value))
		fmt.Fprint(out, decoder.InputOffset())
	}
	out.Write(bytes.ReplaceAll(again.Bytes(), []byte("\n"), nil))
}

func describeAll(out io.Writer, in io.Reader) {
	lines, _ := io.ReadAll(in)
	for number, line := range bytes.Split(lines, []byte("\n")) {
		text, _ := hex.AppendDecode(nil, line)
		describe(out, text, number)
		fmt.Fprintln(out)
	}
	ring, members := &order{}, map[string]any{}
	ring.Next, members["own"] = ring, []any{members}
	for _, value := range []any{ring, members, struct{ Only *int }{new(int)}, []any{func() {}}, nil} {
		text, err := json.Marshal(value)
		fmt.Fprintln(out, string(text), errors.As(err, new(*json.UnsupportedValueError)))
	}
}

// The microseconds of its clock that it takes to skip over the body in each of two ways.
func reportCosts(writer http.ResponseWriter, request *http.Request) {
	text, _ := io.ReadAll(request.Body)
	for round := range 4 {
		began, err := time.Now(), error(nil)
		if round%2 == 0 {
			err = json.Unmarshal(text, new(item))
		} else {
			err = json.NewDecoder(bytes.NewReader(text)).Decode(new(item))
		}
		if round >= 2 && err == nil {
			fmt.Fprintln(writer, time.Since(began).Microseconds())
		}
	}
}

func main() {
	if runtime.GOOS != "wasip1" {
		describeAll(os.Stdout, os.Stdin)
		return
	}
	http.HandleFunc("/costs", reportCosts)
	http.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) { describeAll(writer, request.Body) })
	log.Fatal(tercet.Serve(nil))
}
