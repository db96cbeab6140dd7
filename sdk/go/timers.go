package tercet

import (
	"bytes"
	"encoding/binary"
	"log"
	"math"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"time"
)

// The kinds of write that sdk/tercet_timers.h describes.
const (
	timerWrite         = 1 << 24
	webhookWrite       = 2 << 24
	failedWebhookWrite = 3 << 24
	callWrite          = 4 << 24
)

// It is added to the size of a timer's name.
const hasResult = 1 << 24

// A Timer is committed with a transaction, and outlives a crash, an upgrade and a restore. See
// docs/store.md.
type Timer struct {
	Name    string
	Payload []byte
	Result  *Result // Nil unless it ends a [Call].
}

// SetTimer replaces any timer of that name, which may have 256 bytes.
func (tx *Tx) SetTimer(name string, at time.Time, payload []byte) {
	// Unlike UnixNano, Sub does not overflow.
	value := binary.LittleEndian.AppendUint64(nil, uint64(at.Sub(time.Unix(0, 0))))
	value = append(value, payload...)
	tx.write(timerWrite, name, value, uint32(len(value)))
}

// CancelTimer removes the timer, if it is there.
func (tx *Tx) CancelTimer(name string) { tx.write(timerWrite, name, nil, deletion) }

// OnTimer has handle called for each timer that is due, in a transaction that also removes the
// timer. So its writes happen exactly once. If it returns an error or panics, the timer comes again:
// after a second, and then ever more seldom. Until a program calls this, its timers wait.
func OnTimer(handle func(tx *Tx, timer Timer) error) { onTimer(handle) }

func runDueTimer(handle func(*Tx, Timer) error) {
	var timer Timer
	defer func() {
		if cause := recover(); cause != nil {
			log.Printf("tercet: panic in timer %q: %v\n%s", timer.Name, cause, debug.Stack())
		}
	}()
	err := Transact(func(tx *Tx) error {
		taken, isDue := tx.read(takeTimer, "")
		if !isDue {
			return nil
		}
		nameSize := binary.LittleEndian.Uint32(taken)
		nameEnd := 4 + nameSize%hasResult
		timer = Timer{Name: string(taken[4:nameEnd]), Payload: bytes.Clone(taken[nameEnd:])}
		tx.CancelTimer(timer.Name)
		if nameSize >= hasResult {
			timer = timerOfResult(timer.Payload)
		}
		return handle(tx, timer)
	})
	if err != nil {
		log.Printf("tercet: timer %q failed, and will come again: %v", timer.Name, err)
	}
}

// A Webhook is posted until it gets a status of 2xx, always with the same Webhook-Id. See
// docs/partners.md.
type Webhook struct {
	URL        string
	Header     http.Header
	Body       []byte
	SigningKey []byte        // Unless it is nil, it signs each attempt. An empty one fails the commit.
	RetryFor   time.Duration // It is given up after so long. Zero means three days.
}

// The host takes no bytes for no key, and refuses this.
const emptySigningKey = "whsec_"

// SendWebhook has Tercet send it once the transaction has committed. Outside Tercet none is sent.
func (tx *Tx) SendWebhook(webhook Webhook) {
	if webhook.SigningKey != nil && len(webhook.SigningKey) == 0 {
		webhook.SigningKey = []byte(emptySigningKey)
	}
	seconds := min(max(math.Ceil(webhook.RetryFor.Seconds()), 0), math.MaxUint32)
	value := pack([]uint32{uint32(seconds)}, []byte(webhook.URL), linesOf(webhook.Header, nil), webhook.SigningKey, webhook.Body)
	tx.write(webhookWrite, "", value, uint32(len(value)))
}

// A FailedWebhook was given up, or is still to be delivered. One that was given up stays in the store
// until it is resent or discarded.
type FailedWebhook struct {
	ID         string
	Attempts   int
	LastStatus int // 0 if there was no response.
	URL        string
	Body       []byte
}

// FailedWebhooks gives visit those whose ID is after the given one, for as long as it returns true.
// It does not see this transaction's writes.
func (tx *Tx) FailedWebhooks(after string, visit func(FailedWebhook) bool) {
	tx.visitWebhooks(failedWebhook, after, visit)
}

// WaitingWebhooks does the same for those that are still to be delivered.
func (tx *Tx) WaitingWebhooks(after string, visit func(FailedWebhook) bool) {
	tx.visitWebhooks(waitingWebhook, after, visit)
}

func (tx *Tx) visitWebhooks(next func([]byte, string, []byte) int32, after string, visit func(FailedWebhook) bool) {
	for {
		found, isFound := tx.read(next, after)
		if !isFound {
			return
		}
		parts := strings.SplitN(string(found), "\n", 5)
		attempts, _ := strconv.Atoi(parts[1])
		status, _ := strconv.Atoi(parts[2])
		if after = parts[0]; !visit(FailedWebhook{after, attempts, status, parts[3], []byte(parts[4])}) {
			return
		}
	}
}

// ResendWebhook sends one at once, under the same ID, and has it retried for as long as at first.
func (tx *Tx) ResendWebhook(id string) { tx.write(failedWebhookWrite, id, nil, 0) }

// DiscardWebhook removes one. No further attempt is made, though one may be under way.
func (tx *Tx) DiscardWebhook(id string) { tx.write(failedWebhookWrite, id, nil, deletion) }
