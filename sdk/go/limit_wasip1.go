package tercet

import (
	"context"
	"net/http"
	"time"
)

// How long a call may take.
//
// The guest's clock runs while the schedule holds a call back, which can take 2 s. So a deadline
// can pass before the server has even been asked. The gateway times a call from when it sends it,
// and always brings a result. It is told the time that is left, and its result decides.
type limit struct {
	context.Context
	end  time.Time     // Zero if there is none.
	span time.Duration // What the first request of a chain of redirects had.
}

type limitKey struct{}

// For a context's timer that is due.
const timersPatience = 10 * time.Millisecond

func limitOf(request *http.Request) limit {
	own := limit{Context: request.Context()}
	deadline, ok := own.Deadline()
	if !ok {
		return own
	}
	own.end, own.span = deadline, time.Until(deadline)
	if redirect := request.Response; redirect != nil && redirect.Request != nil {
		if last, ok := redirect.Request.Context().Value(limitKey{}).(limit); ok {
			own.end, own.span = last.end, last.span
		}
	}
	return own
}

func (own limit) hasPassed() bool { return !own.end.IsZero() && time.Until(own.end) <= 0 }

// Whether the context has ended otherwise than by the deadline that the gateway is told of. While
// the guest saves, no call leaves, and so no result would come.
func (own limit) isGivenUp() bool {
	if err := own.Err(); err != context.DeadlineExceeded {
		return err != nil
	}
	deadline, ok := own.Deadline()
	return !ok || time.Until(deadline) > 0 || isSaving.Load()
}

// Callers also ask the context, so its timer is given its turn first.
func (own limit) failure() error {
	if own.Err() == nil {
		select {
		case <-own.Done():
		case <-time.After(timersPatience):
			return context.DeadlineExceeded
		}
	}
	return own.Err()
}

// Leaves the limit where a redirect will find it. A response that was in time for the gateway, and
// late for the guest, was delayed by the cluster. So its redirect has the time anew.
func (own limit) passOn(request *http.Request) *http.Request {
	if own.hasPassed() {
		own.end = time.Now().Add(own.span)
	}
	return request.WithContext(context.WithValue(own.Context, limitKey{}, own))
}
