//go:build !wasip1

package tercet

// What a guest's host refuses is refused in go run and go test too. See docs/store.md and
// docs/partners.md for the numbers.

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
)

const (
	tooLarge   = -2
	badWebhook = -5
	badCall    = -7
)

const (
	maxKey              = 512
	maxValue            = 1 << 20
	maxWrites           = 1000
	maxTransactionBytes = 2 << 20
	maxTimerName        = 256
	maxPayload          = maxValue - 24 // The host keeps a timer's or webhook's progress beside it.
	maxURL              = 8 << 10
	maxWebhookHeaders   = 15 << 10
	maxSigningKey       = 1024
)

// A transport asks for its proxy in the goroutine that makes the call.
func init() {
	transport := http.DefaultTransport.(*http.Transport)
	proxy := transport.Proxy
	transport.Proxy = func(request *http.Request) (*url.URL, error) {
		if isInTransaction() {
			return nil, ErrInTransaction
		}
		return proxy(request)
	}
}

// A deletion has a nil value.
func forEachWrite(writes []byte, visit func(kind uint32, key string, value []byte)) {
	for len(writes) > 0 {
		keySize, valueSize := binary.LittleEndian.Uint32(writes), binary.LittleEndian.Uint32(writes[4:])
		kind := keySize >> 24 << 24
		keySize -= kind
		if keySize == 1<<24-1 {
			visit(kind, string(writes[8:]), nil) // Its size was cut, and nothing can be read beyond it.
			return
		}
		key := string(writes[8:][:keySize])
		writes = writes[8+keySize:]
		var value []byte
		if valueSize != deletion {
			value, writes = writes[:valueSize], writes[valueSize:]
		}
		visit(kind, key, value)
	}
}

// It fails reads too.
func isTooLarge(writes []byte) bool {
	count, total, isOneTooLarge := 0, 0, false
	forEachWrite(writes, func(_ uint32, key string, value []byte) {
		count, total = count+1, total+len(key)+len(value)
		isOneTooLarge = isOneTooLarge || len(key) > maxKey || len(value) > maxValue
	})
	return isOneTooLarge || count > maxWrites || total > maxTransactionBytes
}

// Zero if a host would commit them.
func refusalOfCommit(writes []byte) (refusal int32) {
	if isTooLarge(writes) {
		return tooLarge
	}
	forEachWrite(writes, func(kind uint32, key string, value []byte) {
		switch {
		case value == nil || refusal == badWebhook:
		case kind == webhookWrite && !canBeSent(value):
			refusal = badWebhook
		case kind == callWrite && parseCall(value) == nil:
			refusal = badCall
		case (kind == webhookWrite || kind == callWrite) && len(value) > maxPayload,
			kind == timerWrite && (len(key) > maxTimerName || len(value)-8 > maxPayload):
			refusal = tooLarge
		}
	})
	return refusal
}

var (
	soundURL = regexp.MustCompile(
		`^https?://(?:[^/?#]*@)?(?:[\w.-]{1,254}|\[[[:xdigit:]:.]+\])(?::(\d+))?(?:[/?#].*)?$`)
	unprintable = regexp.MustCompile(`[^!-~]`)
	badHeader   = regexp.MustCompile(`(?im)^(?:connection|content-length|expect|host|idempotent-replayed|` +
		`keep-alive|proxy-connection|te|trailer|transfer-encoding|upgrade):|[\x00-\x08\x0b\x0c\x0e-\x1f\x7f]|` +
		`^idempotency-key: *\r|^idempotency-key:(?s:.*)^idempotency-key:`)
)

func isSoundRequest(address, headers []byte) bool {
	found := soundURL.FindSubmatch(address)
	if found == nil || len(address) > maxURL || unprintable.Match(address) || badHeader.Match(headers) {
		return false
	}
	_, err := strconv.ParseUint(string(found[1]), 10, 16)
	return found[1] == nil || err == nil
}

func canBeSent(webhook []byte) bool {
	var parts [3][]byte
	rest := webhook[16:]
	for i := range parts {
		size := binary.LittleEndian.Uint32(webhook[4+4*i:])
		parts[i], rest = rest[:size], rest[size:]
	}
	address, headers, key := parts[0], parts[1], parts[2]
	if !isSoundRequest(address, headers) || len(headers) > maxWebhookHeaders || len(key) > maxSigningKey {
		return false
	}
	encoded, isBase64 := bytes.CutPrefix(key, []byte(emptySigningKey))
	decoded, err := base64.RawStdEncoding.DecodeString(string(bytes.TrimRight(encoded, "= \t\r\n")))
	return !isBase64 || (err == nil && len(decoded) > 0)
}
