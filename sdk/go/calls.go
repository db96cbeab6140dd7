package tercet

import (
	"encoding/binary"
	"math"
	"net/http"
	"time"
)

// A Call is committed with a transaction, and sent once. Its result comes as a [Timer], to whichever
// program runs then, so it is booked exactly once through any crash or upgrade. See
// docs/partners.md.
type Call struct {
	Method     string // Empty means POST.
	URL        string
	Header     http.Header
	Body       []byte
	Payload    []byte        // It is not sent, and comes back as the timer's.
	Timeout    time.Duration // At most a minute. Zero means 30 s.
	ResultRoom int           // Bytes for the response, at most 256 KiB. Zero means 1 KiB.
}

// An Outcome is how a stored call has ended.
type Outcome int

// The numbers are those of sdk/tercet_timers.h.
const (
	Answered Outcome = iota + 1 // With any status.
	NotSent                     // The server cannot have acted.
	Unknown                     // It may have. Ask it before you send the call again.
)

// A Result ends a stored call.
type Result struct {
	Outcome Outcome
	Status  int         // 0 unless it was answered.
	Header  http.Header // As many as fit beside the body.
	Body    []byte      // If it was not answered, the reason.
	IsCut   bool        // The body was longer than the call's ResultRoom.
}

// Call has Tercet send the call once the transaction has committed. The function of [OnTimer] is
// then given a timer with this name, which may have 256 bytes, and with a Result.
func (tx *Tx) Call(name string, call Call) {
	milliseconds := int64(call.Timeout / time.Millisecond)
	if call.Timeout%time.Millisecond != 0 {
		milliseconds += int64(call.Timeout / call.Timeout.Abs())
	}
	value := pack([]uint32{saturated(milliseconds), saturated(int64(call.ResultRoom))},
		[]byte(name), call.Payload, []byte(call.Method), []byte(call.URL), linesOf(call.Header, nil), call.Body)
	tx.write(callWrite, "", value, uint32(len(value)))
}

// WithAwait is for tests that call a handler themselves. Outside Tercet it does what a host does with
// a reply that has the header Tercet-Await, as [Serve] does. In a guest it returns handler.
func WithAwait(handler http.Handler) http.Handler { return withAwait(handler) }

// A number that is out of range becomes one that the host refuses.
func saturated(number int64) uint32 { return uint32(min(uint64(number), math.MaxUint32)) }

// The numbers, the sizes of all parts but the last, and the parts.
func pack(numbers []uint32, parts ...[]byte) []byte {
	size := 4 * (len(numbers) + len(parts))
	for _, part := range parts {
		size += len(part)
	}
	packed := make([]byte, 0, size)
	for _, number := range numbers {
		packed = binary.LittleEndian.AppendUint32(packed, number)
	}
	for _, part := range parts[:len(parts)-1] {
		packed = binary.LittleEndian.AppendUint32(packed, uint32(len(part)))
	}
	for _, part := range parts {
		packed = append(packed, part...)
	}
	return packed
}

// The reverse of pack. The parts are views, each of which is safe to append to.
func unpack(packed []byte, numbers []uint32, parts ...*[]byte) {
	for i := range numbers {
		numbers[i], packed = binary.LittleEndian.Uint32(packed), packed[4:]
	}
	rest := packed[4*(len(parts)-1):]
	for i, part := range parts[:len(parts)-1] {
		size := binary.LittleEndian.Uint32(packed[4*i:])
		*part, rest = rest[:size:size], rest[size:]
	}
	*parts[len(parts)-1] = rest
}

func headerOf(lines []byte) http.Header {
	header := http.Header{}
	addHeaders(header, lines, nil)
	return header
}

// From the payload of a timer that ends a call, as the host gives it.
func timerOfResult(packed []byte) Timer {
	var numbers [3]uint32
	var name, payload, headers, body []byte
	unpack(packed, numbers[:], &name, &payload, &headers, &body)
	return Timer{string(name), payload, &Result{Outcome(numbers[0]), int(numbers[1]), headerOf(headers), body, numbers[2] != 0}}
}

// These are about a connection, and the connection is the gateway's.
func isGatewaysHeader(name string) bool {
	switch name {
	case "Connection", "Content-Length", "Expect", "Host", "Keep-Alive", "Proxy-Connection", "Te", "Trailer",
		"Transfer-Encoding", "Upgrade":
		return true
	}
	return false
}
