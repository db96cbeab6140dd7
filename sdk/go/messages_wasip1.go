package tercet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
)

var errBadTarget = errors.New("tercet: a request's target is malformed")

var errCutShort = errors.New("tercet: a reply's body does not have its Content-Length")

// Without this key httputil.ReverseProxy takes itself to be in a test. It then does not abort when
// its upstream's body breaks off, and the part that it has would pass for a whole reply.
var inServer = context.WithValue(context.Background(), http.ServerContextKey, &http.Server{})

var blankRequest = http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Body: http.NoBody}

// A request's context knows the Host that its client sent: see checkSendable.
type clientsHostKey struct{}

type requestContext struct {
	context.Context
	host string
}

func (own *requestContext) Value(key any) any {
	if key == (clientsHostKey{}) {
		return own.host
	}
	return own.Context.Value(key)
}

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// readRequest completes the request that begins with first, whose bytes it does not keep.
func readRequest(first []byte, rest socket) (*http.Request, error) {
	end := endOfHead(first)
	for end < 0 {
		first = slices.Grow(first, 16<<10)
		size, err := rest.Read(first[len(first):cap(first)])
		if err != nil {
			return nil, err
		}
		first = first[:len(first)+size]
		end = endOfHead(first)
	}
	// Each allocation costs a guest as much as several hundred bytes of one.
	all := &struct {
		request http.Request
		context requestContext
		url     url.URL
		body    body
		values  [8]string
	}{context: requestContext{Context: inServer}}
	request := &all.request
	*request = *blankRequest.WithContext(&all.context)
	line, lines := cutLine(string(first[:end]))
	space := indexByte(line, ' ')
	request.Method, request.RequestURI = line[:space], line[space+1:len(line)-len(" HTTP/1.1")]
	request.Header = http.Header{}
	size, hasHost := 0, false
	for spare := all.values[:]; lines != ""; {
		var name, value string
		if name, value, lines = cutHeader(lines); name != "Host" {
			spare = addHeader(request.Header, name, value, spare)
		} else if !hasHost {
			request.Host, all.context.host, hasHost = value, value, true
		}
		if name == "Content-Length" {
			size, _ = strconv.Atoi(value)
		}
	}

	if size > 0 {
		content := make([]byte, size)
		if had := copy(content, first[end+4:]); had < size {
			if _, err := io.ReadFull(rest, content[had:]); err != nil {
				return nil, err
			}
		}
		all.body.Reset(content)
		request.ContentLength, request.Body = int64(size), &all.body
	}
	if isPlainPath(request.RequestURI) {
		all.url.Path, request.URL = request.RequestURI, &all.url
		return request, nil
	}
	var err error
	if request.URL, err = url.ParseRequestURI(request.RequestURI); err != nil {
		return request, errBadTarget
	}
	return request, nil
}

// Such a target has nothing to split or to unescape.
func isPlainPath(target string) bool {
	for _, letter := range []byte(target) {
		if (letter|0x20)-'a' >= 26 && letter-'-' > '9'-'-' && letter != '_' {
			return false
		}
	}
	return target != "" && target[0] == '/'
}

// A responseWriter gathers a whole reply, since only a whole one can be voted on.
type responseWriter struct {
	header  http.Header
	status  int
	head    []byte
	hasType bool
	length  int // That the handler has declared, or else negative.
	body    []byte
	// After a write beyond that length no other counts, or the body would have a gap.
	isTooLong bool
}

// The writer borrows buffer until release.
func newResponseWriter(buffer []byte) *responseWriter {
	half := cap(buffer) / 2
	return &responseWriter{head: buffer[:0:half], body: buffer[half:half]}
}

// A goroutine that outlives its handler must not write into the next request or its reply.
func (writer *responseWriter) release() { writer.head, writer.body = nil, nil }

func (writer *responseWriter) Header() http.Header {
	if writer.header == nil {
		writer.header = http.Header{}
	}
	return writer.header
}

func (writer *responseWriter) WriteHeader(status int) {
	if writer.status != 0 {
		return
	}
	// As net/http does, or a failure whose status was never set would leave as a 200.
	if status < 100 || status > 999 || status == http.StatusSwitchingProtocols {
		panic("tercet: a reply cannot have the status " + strconv.Itoa(status))
	}
	if status < 200 {
		return
	}
	writer.status, writer.length = status, -1
	head := append(writer.head, 'H', 'T', 'T', 'P', '/', '1', '.', '1', ' ',
		byte('0'+status/100), byte('0'+status/10%10), byte('0'+status%10), ' ', '\r', '\n')
	for name, values := range writer.header {
		switch name {
		case "Content-Type":
			writer.hasType, head = true, appendHeader(head, name, values)
		case "Content-Length":
			writer.length = declaredLength(writer.header)
		case "Transfer-Encoding":
		default:
			if isToken(name) {
				head = appendHeader(head, name, values)
			}
		}
	}
	writer.head = head
}

// As in net/http, a Transfer-Encoding comes first.
func declaredLength(header http.Header) int {
	values := header["Content-Length"]
	if len(values) == 0 {
		return -1
	}
	length, err := strconv.Atoi(values[0])
	if encoding := header.Get("Transfer-Encoding"); err != nil || (encoding != "" && encoding != "identity") {
		return -1
	}
	return length
}

func (writer *responseWriter) hasBody() bool {
	return writer.status != http.StatusNoContent && writer.status != http.StatusNotModified
}

// Once the handler has returned. Behind an http.Server its client would see the connection break.
func (writer *responseWriter) isCutShort(method string) bool {
	writer.WriteHeader(http.StatusOK)
	return len(writer.body) < writer.length && writer.hasBody() && method != http.MethodHead
}

func (writer *responseWriter) Write(part []byte) (int, error) {
	writer.WriteHeader(http.StatusOK)
	if !writer.hasBody() {
		return 0, http.ErrBodyNotAllowed
	}
	if writer.length >= 0 && len(writer.body)+len(part) > writer.length {
		writer.isTooLong = true
	}
	if writer.isTooLong {
		return 0, http.ErrContentLength
	}
	writer.body = append(writer.body, part...)
	return len(part), nil
}

// Flush only fixes the headers. It is here for handlers that insist on an http.Flusher.
func (writer *responseWriter) Flush() { writer.WriteHeader(http.StatusOK) }

func (writer *responseWriter) print(method string) []byte {
	writer.WriteHeader(http.StatusOK)
	text := writer.head
	if !writer.hasType && len(writer.body) > 0 {
		text = append(text, "Content-Type: "+http.DetectContentType(writer.body)+"\r\n"...)
	}
	text = strconv.AppendInt(append(text, "Content-Length: "...), int64(len(writer.body)), 10)
	text = append(text, "\r\n\r\n"...)
	if method == http.MethodHead {
		return text
	}
	return append(text, writer.body...)
}
