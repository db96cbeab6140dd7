package tercet

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

var errBadTarget = errors.New("tercet: a request's target is malformed")

var errCutShort = errors.New("tercet: a reply's body does not have its Content-Length")

// Without this key httputil.ReverseProxy takes itself to be in a test. It then does not abort when
// its upstream's body breaks off, and the part that it has would pass for a whole reply.
var inServer = context.WithValue(context.Background(), http.ServerContextKey, &http.Server{})

type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// cutLine takes the first line off text.
func cutLine(text string) (line, rest string) {
	end := strings.IndexByte(text, '\r')
	if end < 0 {
		return text, ""
	}
	return text[:end], text[end+2:]
}

// The lines come from the host, so they are well formed.
func parseHeader(lines string) http.Header {
	header := http.Header{}
	values := make([]string, 0, 8) // One allocation serves the first few.
	for lines != "" {
		var line string
		line, lines = cutLine(lines)
		colon := strings.IndexByte(line, ':')
		name := canonical(line[:colon])
		values = append(values, strings.TrimPrefix(line[colon+1:], " "))
		if earlier := header[name]; earlier != nil {
			header[name] = append(earlier, values[len(values)-1])
		} else {
			header[name] = values[len(values)-1 : len(values) : len(values)]
		}
	}
	return header
}

// Most requests have these, and a comparison costs less than a look at each letter.
func canonical(name string) string {
	switch name {
	case "Host", "Content-Type", "Content-Length", "Idempotency-Key", "Authorization", "User-Agent":
		return name
	}
	return http.CanonicalHeaderKey(name)
}

// readRequest completes the request that begins with first, whose bytes it does not keep.
func readRequest(first []byte, rest io.Reader) (*http.Request, error) {
	end := bytes.Index(first, []byte("\r\n\r\n"))
	for end < 0 {
		more := make([]byte, 16<<10)
		size, err := rest.Read(more)
		if err != nil {
			return nil, err
		}
		first = append(first[:len(first):len(first)], more[:size]...)
		end = bytes.Index(first, []byte("\r\n\r\n"))
	}
	line, lines := cutLine(string(first[:end]))
	method, target, _ := strings.Cut(strings.TrimSuffix(line, " HTTP/1.1"), " ")
	header := parseHeader(lines)
	request := (&http.Request{
		Method: method, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: header, Host: header["Host"][0], Body: http.NoBody,
	}).WithContext(inServer)
	delete(header, "Host")

	if length := header["Content-Length"]; length != nil && length[0] != "0" {
		size, _ := strconv.Atoi(length[0])
		content := make([]byte, size)
		if _, err := io.ReadFull(rest, content[copy(content, first[end+4:]):]); err != nil {
			return nil, err
		}
		request.ContentLength, request.Body = int64(size), &body{*bytes.NewReader(content)}
	}
	var err error
	if request.URL, err = url.ParseRequestURI(target); err != nil {
		return request, errBadTarget
	}
	return request, nil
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
	writer.status = status
	writer.length = declaredLength(writer.header)
	head := strconv.AppendInt(append(make([]byte, 0, 256), "HTTP/1.1 "...), int64(status), 10)
	head = append(head, " \r\n"...)
	for name, values := range writer.header {
		writer.hasType = writer.hasType || name == "Content-Type"
		if name == "Content-Length" || name == "Transfer-Encoding" || !isToken(name) {
			continue
		}
		for _, value := range values {
			head = append(appendOnOneLine(append(append(head, name...), ": "...), value), "\r\n"...)
		}
	}
	writer.head = head
}

// net/http drops a header whose name is none, too.
func isToken(name string) bool {
	for _, letter := range []byte(name) {
		isPlain := letter == '-' || (letter|0x20)-'a' < 26 || letter-'0' < 10
		if !isPlain && strings.IndexByte("!#$%&'*+.^_`|~", letter) < 0 {
			return false
		}
	}
	return name != ""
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

// A line break would let a client's text add headers of its own.
func appendOnOneLine(head []byte, text string) []byte {
	if strings.IndexByte(text, '\n') >= 0 || strings.IndexByte(text, '\r') >= 0 {
		text = strings.NewReplacer("\r", " ", "\n", " ").Replace(text)
	}
	return append(head, text...)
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
