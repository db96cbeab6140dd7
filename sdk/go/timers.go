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
)

// A Timer is committed with a transaction, and outlives a crash, an upgrade and a restore. See
// docs/timers.md.
type Timer struct {
	Name    string
	Payload []byte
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
		nameEnd := 4 + binary.LittleEndian.Uint32(taken)
		timer = Timer{string(taken[4:nameEnd]), bytes.Clone(taken[nameEnd:])}
		tx.CancelTimer(timer.Name)
		return handle(tx, timer)
	})
	if err != nil {
		log.Printf("tercet: timer %q failed, and will come again: %v", timer.Name, err)
	}
}

// A Webhook is posted until it gets a status of 2xx, always with the same Idempotency-Key. See
// docs/webhooks.md.
type Webhook struct {
	URL        string
	Header     http.Header
	Body       []byte
	SigningKey []byte        // If it has one, each attempt is signed as Standard Webhooks says.
	RetryFor   time.Duration // It is given up after so long. Zero means three days.
}

// SendWebhook has Tercet send it once the transaction has committed. Outside Tercet none is sent.
func (tx *Tx) SendWebhook(webhook Webhook) {
	var headers bytes.Buffer
	webhook.Header.Write(&headers)
	seconds := min(max(math.Ceil(webhook.RetryFor.Seconds()), 0), math.MaxUint32)
	sizes := binary.LittleEndian.AppendUint32(make([]byte, 0, 16), uint32(seconds))
	for _, size := range []int{len(webhook.URL), headers.Len(), len(webhook.SigningKey)} {
		sizes = binary.LittleEndian.AppendUint32(sizes, uint32(size))
	}
	value := bytes.Join([][]byte{sizes, []byte(webhook.URL), headers.Bytes(), webhook.SigningKey, webhook.Body}, nil)
	tx.write(webhookWrite, "", value, uint32(len(value)))
}

// A FailedWebhook was given up. It stays in the store until it is resent or discarded.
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
	for {
		found, isFound := tx.read(failedWebhook, after)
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

// ResendWebhook sends one that was given up again, under the same ID and for as long as at first.
func (tx *Tx) ResendWebhook(id string) { tx.write(failedWebhookWrite, id, nil, 0) }

// DiscardWebhook removes one that was given up.
func (tx *Tx) DiscardWebhook(id string) { tx.write(failedWebhookWrite, id, nil, deletion) }
