package tercet

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	usualTimeout   = 30 * time.Second
	longestTimeout = time.Minute
)

type transport struct{}

func newTransport() http.RoundTripper { return transport{} }

func (transport) RoundTrip(request *http.Request) (*http.Response, error) {
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	if err := checkSendable(request); err != nil {
		return nil, err
	}
	limit := limitOf(request)
	timeout := usualTimeout
	if !limit.end.IsZero() {
		timeout = min(time.Until(limit.end), longestTimeout)
	}
	if timeout <= 0 || limit.isGivenUp() {
		return nil, limit.failure()
	}
	method := request.Method
	if method == "" {
		method = http.MethodGet
	}
	url := request.URL.Scheme + "://" + request.URL.Host + escapedBeyondASCII(request.URL.RequestURI())
	result, err := call(limit.Done(), method, url, string(linesOf(request.Header, isGatewaysHeader)), body, int64(timeout))
	if err != nil {
		return nil, err
	}
	if method != http.MethodGet && method != http.MethodHead {
		noteUnbooked(result, limit)
		defer forgetUnbooked(result)
	}
	var ended event
	select {
	case ended = <-result:
	case <-limit.Done():
		if limit.isGivenUp() {
			return nil, limit.failure()
		}
		select {
		case ended = <-result:
		case <-saveBegan:
			if len(result) == 0 {
				return nil, limit.failure()
			}
			ended = <-result
		}
	}
	if ended.status == 0 && limit.hasPassed() {
		return nil, limit.failure()
	}
	if ended.status/100 == 3 && !limit.end.IsZero() {
		request = limit.passOn(request)
	}
	return responseOf(ended, request)
}

// The gateway takes Host from the URL, and sends no trailers.
func checkSendable(request *http.Request) error {
	// A forwarded request keeps its client's Host. That names this guest, and the program did not choose it.
	isClients := request.Context().Value(clientsHostKey{}) == request.Host
	if request.Host != "" && !isClients && !isSameHost(request.Host, request.URL.Host, request.URL.Scheme) {
		return fmt.Errorf("tercet: a call's Host is that of its URL, and cannot be %q: set Request.Host to \"\"", request.Host)
	}
	if len(request.Trailer) > 0 {
		return errors.New("tercet: a call cannot have trailers")
	}
	return nil
}

func isSameHost(one, other, scheme string) bool {
	usualPort := ":80"
	if scheme == "https" {
		usualPort = ":443"
	}
	return one == other || strings.EqualFold(strings.TrimSuffix(one, usualPort), strings.TrimSuffix(other, usualPort))
}

// net/url leaves a query's bytes as they are, and the host takes only ASCII.
func escapedBeyondASCII(target string) string {
	escaped := make([]byte, 0, len(target))
	for _, each := range []byte(target) {
		if each < utf8.RuneSelf {
			escaped = append(escaped, each)
		} else {
			escaped = fmt.Appendf(escaped, "%%%02X", each)
		}
	}
	return string(escaped)
}

// One byte too many is enough for the host to refuse it.
func readBody(request *http.Request) ([]byte, error) {
	if request.Body == nil {
		return nil, nil
	}
	defer request.Body.Close()
	// The spare byte lets the read that finds the end do so with no larger buffer.
	body := make([]byte, 0, min(max(request.ContentLength, 0), maxBody)+1)
	var err error
	for size := 0; err == nil && len(body) <= maxBody; body = body[:len(body)+size] {
		if len(body) == cap(body) {
			body = slices.Grow(body, 512)
		}
		size, err = request.Body.Read(body[len(body):min(cap(body), maxBody+1)])
	}
	if err == io.EOF {
		err = nil
	}
	// What is left of a body must not pass for all of it.
	if size := len(body); err == nil && size <= maxBody && request.ContentLength > 0 && request.ContentLength != int64(size) {
		err = fmt.Errorf("tercet: a call has ContentLength %d, and a body of %d bytes", request.ContentLength, size)
	}
	return body, err
}

// The gateway's reason, for a call that has had all its time though no deadline has passed.
type timeoutError string

func (reason timeoutError) Error() string { return string(reason) }
func (timeoutError) Timeout() bool        { return true }
func (timeoutError) Temporary() bool      { return true }
func (timeoutError) Is(other error) bool  { return other == context.DeadlineExceeded }

func responseOf(result event, request *http.Request) (*http.Response, error) {
	status := int(result.status)
	if status == 0 && bytes.HasSuffix(result.body, []byte(" in time")) {
		return nil, timeoutError(result.body)
	} else if status == 0 {
		return nil, errors.New(string(result.body))
	}
	length := int64(len(result.body))
	if request.Method == http.MethodHead {
		length = -1 // Unknown, since the gateway does not pass a Content-Length on.
	}
	all := &struct {
		response http.Response
		body     body
		values   [4]string
	}{response: http.Response{
		Status:        strconv.Itoa(status) + " " + http.StatusText(status),
		StatusCode:    status,
		Proto:         "HTTP/1.1",
		ProtoMajor:    1,
		ProtoMinor:    1,
		Header:        http.Header{},
		ContentLength: length,
		Request:       request,
	}}
	all.body.Reset(result.body)
	all.response.Body = &all.body
	addHeaders(all.response.Header, result.headers, all.values[:])
	return &all.response, nil
}
