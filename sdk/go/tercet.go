// Package tercet runs a net/http server as a Tercet guest. See docs/languages.md.
//
// Build with GOOS=wasip1 GOARCH=wasm, and deploy with --listen. A server needs this package only to
// use the store or to call the outside. Built for any other system, the same program is an
// ordinary server on loopback, so go run and go test work as usual.
package tercet

import (
	"errors"
	"net"
	"net/http"
)

// Serve gives the guest's requests to handler, and returns only with an error. A nil handler means
// http.DefaultServeMux. Requests are served concurrently whenever a handler waits.
//
// It does what http.Serve would on Listen's listener, in far fewer instructions, since the gateway
// has checked each request already. A reply leaves when its handler returns. After a panic, or a
// body that falls short of its Content-Length, the client gets 502. A handler that calls os.Exit(1)
// has its request undone: see docs/upgrades.md.
func Serve(handler http.Handler) error {
	if handler == nil {
		handler = http.DefaultServeMux
	}
	return serve(handler)
}

// Listen returns the listener on which the guest's requests arrive, for an http.Server of
// your own. Its connections ignore timeouts, since a request comes whole and no write waits.
// Outside Tercet it listens on the port in the variable PORT, or else on 8080.
func Listen() (net.Listener, error) { return listen() }

// Transport sends requests to the origins that were allowed at deploy. In a guest,
// http.DefaultTransport hands every request to it.
//
// Other requests are served while one waits for its response. A request has 30 seconds unless its
// context has a deadline, and a minute at most. Bodies are limited to 16 MiB.
//
// The time that is left until a deadline counts from when the request really leaves. So a response
// can come past the deadline, and is returned all the same. To cancel ends the wait at once. A
// compressed response is decoded, unless the request has an Accept-Encoding header.
//
// A POST or PATCH is sent at most once, unless it has an Idempotency-Key or goes to an
// --idempotent-origin. After an error the server may or may not have acted. If it honours keys,
// retry with the same random key of your own on every attempt.
var Transport http.RoundTripper = newTransport()

// Secret returns the secret as it is now, and whether there is one. Call it at each use, since
// `tercet secret set` changes it with no restart. Outside Tercet it reads the variable of that name.
func Secret(name string) ([]byte, bool) { return secret(name) }

// OnUpgrade is for state that is not in the store, and that a crash may lose.
//
// It has save called when the guest is about to be replaced, with no request open. It must
// write what is to last to /data. If it returns an error, or the new program fails to start, this
// program goes on as if save had never been called.
//
// Call it after loading what the last program saved: from here on, a program without Ready that
// waits for anything counts as having started. A second call replaces the first.
func OnUpgrade(save func() error) { onUpgrade(save) }

// Go runs work in a goroutine of its own, and has an upgrade wait for it as for a request. Use it for
// what follows a reply or a timer, and not for a job that never ends.
func Go(work func()) {
	countWork(1)
	go func() {
		defer countWork(-1)
		work()
	}()
}

// OnStop is for a program with jobs in the background. Without it an upgrade waits until no goroutine
// can run or awaits a time, and is refused if that never comes. With it no sleep or timer holds an
// upgrade up, so begin other work with Go.
//
// It has stop called once no request or call is open, or at the time limit if only calls are. That
// comes before any function of OnUpgrade, and must have the jobs end, and wait for them:
//
//	tercet.OnStop(func() error { close(quit); jobs.Wait(); return nil })
//
// A call that has left still gets its response meanwhile. Until stop returns, a call that any other
// goroutine begins is not sent, and fails with ErrStopping. If stop returns an error, or the new program
// fails to start, this program and its jobs go on as if stop had never been called. A second call
// replaces the first.
func OnStop(stop func() error) { onStop(stop) }

// ErrStopping is the error of a call that a job began too late: see OnStop.
var ErrStopping = errors.New("tercet: the call was not sent, since the program is stopping for an upgrade")

// Ready says that the program has started. An upgrade to it stands from here on. Until then a crash
// brings the old program back, no request comes, and no call leaves. So call it after a migration,
// and before a warm-up or a first call.
//
// A program that has no call of Ready anywhere has started when all of its goroutines first rest.
func Ready() { ready() }
