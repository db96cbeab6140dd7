//go:build !wasip1

package tercet

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Stands in for the host's stored calls in go run and go test. They are really sent, by Transport.

const (
	// The timers that end calls have names with this prefix.
	resultPrefix = "\x00result "
	// A second less than a gateway waits by default.
	awaitPatience = 9 * time.Second
)

var callCount atomic.Uint64

func orElse[T comparable](given, usual T) T {
	if given == *new(T) {
		return usual
	}
	return given
}

// Nil if a host would refuse it.
func parseCall(value []byte) (send func()) {
	var numbers [2]uint32
	var name, payload, method, url, lines, body []byte
	unpack(bytes.Clone(value), numbers[:], &name, &payload, &method, &url, &lines, &body)
	timeout := orElse(time.Duration(numbers[0])*time.Millisecond, 30*time.Second)
	room := int(orElse(numbers[1], 1<<10))
	request, err := http.NewRequest(orElse(string(method), "POST"), string(url), bytes.NewReader(body))
	if err != nil || len(name) > maxTimerName || timeout > time.Minute || room > 256<<10 || len(lines) > 16<<10 ||
		!isSoundRequest(url, lines) || request.URL.User != nil {
		return nil
	}
	request.Header = headerOf(lines)
	return func() { storeResult(name, payload, room, exchange(request, timeout, room)) }
}

func exchange(request *http.Request, timeout time.Duration, room int) Result {
	var hasConnected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) }}
	limited, cancel := context.WithTimeout(httptrace.WithClientTrace(context.Background(), trace), timeout)
	defer cancel()
	response, err := Transport.RoundTrip(request.WithContext(limited))
	if err != nil && !hasConnected.Load() && Transport == http.DefaultTransport {
		return Result{Outcome: NotSent, Body: []byte(err.Error())}
	} else if err != nil {
		return Result{Outcome: Unknown, Body: []byte(err.Error())}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, int64(room)+1))
	if err != nil {
		return Result{Outcome: Unknown, Body: []byte(err.Error())}
	}
	for name := range response.Header {
		if isGatewaysHeader(name) || strings.HasPrefix(name, "Tercet-Await") {
			delete(response.Header, name)
		}
	}
	return Result{Outcome: Answered, Status: response.StatusCode, Header: response.Header, Body: body}
}

func storeResult(name, payload []byte, room int, result Result) {
	body, isCut := result.Body, uint32(0)
	if len(body) > room {
		body, isCut = body[:room], 1
	}
	var headers bytes.Buffer
	result.Header.Write(&headers)
	lines := headers.Bytes()[:min(headers.Len(), room-len(body))]
	lines = lines[:bytes.LastIndexByte(lines, '\n')+1]
	due := binary.LittleEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
	packed := pack([]uint32{uint32(result.Outcome), uint32(result.Status), isCut}, name, payload, lines, body)
	store.Lock()
	defer store.Unlock()
	timers[resultPrefix+strconv.FormatUint(callCount.Add(1), 10)] = string(due) + string(packed)
}

func withAwait(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reply := httptest.NewRecorder()
		handler.ServeHTTP(reply, request)
		header, status, body := reply.Result().Header, reply.Code, reply.Body.Bytes()
		key, statusKey := header.Get("Tercet-Await"), header.Get("Tercet-Await-Status")
		header.Del("Tercet-Await")
		header.Del("Tercet-Await-Status")
		if key != "" && status/100 == 2 {
			header.Del("Content-Length")
			status = http.StatusAccepted
			if number, value, isFound := await(strings.TrimSpace(key), strings.TrimSpace(statusKey)); isFound {
				status, body = number, value
				for _, name := range []string{"Content-Encoding", "Content-Digest", "Content-MD5", "Content-Range", "Digest", "ETag", "Repr-Digest"} {
					header.Del(name)
				}
			}
		}
		maps.Copy(writer.Header(), header)
		writer.WriteHeader(status)
		writer.Write(body)
	})
}

func await(key, statusKey string) (int, []byte, bool) {
	for end := time.Now().Add(awaitPatience); time.Now().Before(end); time.Sleep(time.Millisecond) {
		store.Lock()
		value, isFound := stored[key]
		status, hasStatus := stored[statusKey]
		store.Unlock()
		if !isFound {
			continue
		}
		if statusKey == "" || !hasStatus {
			return http.StatusOK, []byte(value), true
		}
		if number, err := strconv.Atoi(status); err == nil && number >= 200 && number <= 599 {
			return number, []byte(value), true
		}
		return http.StatusInternalServerError, []byte(value), true
	}
	return 0, nil, false
}
