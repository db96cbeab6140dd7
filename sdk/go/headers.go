package tercet

import (
	"math/bits"
	"net/http"
	"net/textproto"
	"slices"
	"strings"
	"unsafe"
)

const onesInBytes = 0x0101010101010101

func wordAt(text string, at int) uint64 {
	return *(*uint64)(unsafe.Add(unsafe.Pointer(unsafe.StringData(text)), at))
}

// On WebAssembly, strings.IndexByte takes one byte at a time. This takes eight.
func indexByte(text string, wanted byte) int {
	at := 0
	for pattern := uint64(wanted) * onesInBytes; at+8 <= len(text); at += 8 {
		word := wordAt(text, at) ^ pattern
		if zeros := (word - onesInBytes) &^ word & (0x80 * onesInBytes); zeros != 0 {
			return at + bits.TrailingZeros64(zeros)>>3
		}
	}
	for ; at < len(text); at++ {
		if text[at] == wanted {
			return at
		}
	}
	return -1
}

// Where the empty line begins, or -1. Heads come from the host, so they are well formed.
func endOfHead(request []byte) int {
	text := unsafe.String(unsafe.SliceData(request), len(request))
	for at := 0; ; at += 2 {
		more := indexByte(text[at:], '\r')
		if at += more; more < 0 || at+4 > len(text) {
			return -1
		} else if text[at+2] == '\r' {
			return at
		}
	}
}

// cutLine takes the first line off text.
func cutLine(text string) (line, rest string) {
	end := indexByte(text, '\r')
	if end < 0 {
		return text, ""
	}
	return text[:end], text[end+2:]
}

func cutHeader(lines string) (name, value, rest string) {
	colon := indexByte(lines, ':')
	if value, rest = cutLine(lines[colon+1:]); value != "" && value[0] == ' ' {
		value = value[1:]
	}
	return canonical(lines[:colon]), value, rest
}

// Most messages have these, and a comparison costs less than a look at each letter.
func canonical(name string) string {
	switch name {
	case "Host", "Content-Type", "Content-Length", "Idempotency-Key", "Authorization", "User-Agent", "Date":
		return name
	case "content-type":
		return "Content-Type"
	case "idempotency-key":
		return "Idempotency-Key"
	case "authorization":
		return "Authorization"
	}
	return http.CanonicalHeaderKey(name)
}

// addHeader takes the room for the value from spare, and returns what is left of that.
func addHeader(header http.Header, name, value string, spare []string) []string {
	if len(spare) == 0 {
		spare = make([]string, 8)
	}
	values := header[name]
	if values == nil {
		values = spare[:0:1]
	}
	header[name] = append(values, value)
	return spare[1:]
}

// net/http drops a header whose name is none, too.
func isToken(name string) bool {
	for _, letter := range []byte(name) {
		isPlain := (letter|0x20)-'a' < 26 || letter == '-' || letter-'0' < 10
		if !isPlain && strings.IndexByte("!#$%&'*+.^_`|~", letter) < 0 {
			return false
		}
	}
	return name != ""
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

func appendHeader(head []byte, name string, values []string) []byte {
	for _, value := range values {
		// A line break would let a client's text add headers of its own.
		if indexByte(value, '\n') >= 0 || indexByte(value, '\r') >= 0 {
			value = lineBreaks.Replace(value)
		}
		head = append(append(append(append(head, name...), ':', ' '), textproto.TrimString(value)...), '\r', '\n')
	}
	return head
}

// linesOf gives what header.Write would, in a third of the time. isLeftOut may be nil.
func linesOf(header http.Header, isLeftOut func(name string) bool) []byte {
	names := make([]string, 0, 16)
	for name := range header {
		if isToken(name) && (isLeftOut == nil || !isLeftOut(name)) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	lines := make([]byte, 0, 256)
	for _, name := range names {
		lines = appendHeader(lines, name, header[name])
	}
	return lines
}

// The lines come from the host, so they are well formed. spare is as for addHeader.
func addHeaders(header http.Header, lines []byte, spare []string) {
	for rest := string(lines); rest != ""; {
		var name, value string
		name, value, rest = cutHeader(rest)
		spare = addHeader(header, name, value, spare)
	}
}
