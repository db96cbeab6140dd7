// The routes of test_tellers.py.
package main

import (
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"tercet"
)

var (
	rates   = make(channelLock, 1)
	orders  sync.Mutex
	table   [][]byte
	garbage []byte
	dice    *rand.Rand
	queue   = make(chan time.Duration, 1)
	batch   = make(chan struct{})
)

type channelLock chan bool

func (lock channelLock) Lock()   { lock <- true }
func (lock channelLock) Unlock() { <-lock }

func chargeOnce(lock sync.Locker) {
	log.Print("ordered")
	lock.Lock()
	defer lock.Unlock()
	if len(booked()) < 2 {
		charge()
		book(nothing)
	}
}

func payOut() {
	for len(booked()) < 8 {
		charge()
		book(nothing)
	}
}

// With two of these, some goroutine can always run.
func churn() {
	for {
		for began := time.Now(); time.Since(began) < 2*time.Millisecond; {
		}
		time.Sleep(time.Millisecond)
	}
}

func bookOnceOpen() {
	var timer *time.Timer
	timer = time.AfterFunc(20*time.Millisecond, func() {
		if len(booked()) == 0 {
			timer.Reset(20 * time.Millisecond)
		} else {
			time.AfterFunc(time.Second, func() { book(nothing) })
		}
	})
}

func charge() error {
	_, err := http.Post(os.Getenv("BANK"), "", nil)
	return err
}

func book(meanwhile func() error) error {
	return tercet.Transact(func(tx *tercet.Tx) error {
		booked, _ := tx.Get("booked")
		tx.Put("booked", append(booked, '+'))
		return meanwhile()
	})
}

func booked() (marks []byte) {
	tercet.Transact(func(tx *tercet.Tx) error { marks, _ = tx.Get("booked"); return nil })
	return marks
}

func nothing() error { return nil }

func markAllInAPause(tx *tercet.Tx, _ tercet.Timer) error {
	if time.Since(time.Now()) > 0 {
		tx.SetTimer("look", time.Now().Add(50*time.Millisecond), nil)
		return nil
	}
	go func() {
		err := tercet.Scan("row/", "", func(tx *tercet.Tx, key string) bool { tx.Put(key, []byte("x")); return true })
		log.Print("marked: ", err == nil)
	}()
	return nil
}

func route(reply http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/booked":
		reply.Write(booked())
	case "/book":
		book(nothing)
	case "/wait-inside-for-a-mutex":
		fmt.Fprint(reply, book(func() error { log.Print("waiting"); orders.Lock(); defer orders.Unlock(); return nil }))
	case "/call-inside":
		done := make(chan error)
		fmt.Fprint(reply, book(func() error { go func() { done <- charge() }(); return <-done }))
	case "/flush-inside":
		book(func() error {
			reply.Header().Set("Content-Length", "0")
			reply.(http.Flusher).Flush()
			return os.ErrInvalid
		})
	case "/settle":
		go func() { charge(); charge(); book(nothing) }()
	case "/settle-beside":
		go func() {
			charge()
			go func() { charge(); book(nothing) }()
			book(func() error { runtime.Gosched(); return nil })
		}()
	case "/charge":
		charge()
	case "/charge-once":
		chargeOnce(rates)
	case "/look-under-a-mutex":
		orders.Lock()
		defer orders.Unlock()
		http.Get(os.Getenv("BANK"))
	case "/flush-soon":
		flush.Reset(time.Minute)
	case "/pay-out":
		go payOut()
	case "/churn-later":
		time.AfterFunc(4*time.Second, func() { log.Print("churning"); go churn(); go churn() })
	case "/book-after-a-while":
		time.AfterFunc(time.Hour, func() {}).Stop()
		bookOnceOpen()
	case "/unmarked":
		go func() {
			for len(booked()) < 2 {
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(1500 * time.Millisecond)
			for range os.Getenv("CALLS") {
				http.Get(os.Getenv("BANK"))
			}
			book(nothing)
		}()
	case "/charge-and-gather":
		charge()
		tercet.Transact(func(tx *tercet.Tx) error { tx.SetTimer("batch", time.Now().Add(time.Second), nil); return nil })
		<-batch
	case "/capture-with-a-receipt":
		go func() {
			charge()
			garbage = make([]byte, 4_000_000)
			book(nothing)
		}()
	case "/queue":
		queue <- time.Hour
	case "/sleep-later":
		go time.Sleep(time.Hour)
	case "/roll":
		if dice == nil {
			dice = rand.New(rand.NewSource(rand.Int63()))
		}
		fmt.Fprint(reply, dice.Int63())
	case "/leak":
		size, _ := strconv.Atoi(request.URL.RawQuery)
		table = append(table, make([]byte, size))
	case "/crowd":
		for range 1000 {
			go time.Sleep(time.Hour)
		}
	case "/remember":
		table = append(table, nil)
		fmt.Fprint(reply, len(table))
	case "/crash-late":
		log.Print("waiting")
		for len(booked()) == 0 {
			time.Sleep(20 * time.Millisecond)
		}
		log.Fatal("a bad request")
	case "/mark-all":
		for row := range 1200 {
			tercet.Transact(func(tx *tercet.Tx) error { tx.Put(fmt.Sprint("row/", row), nil); return nil })
		}
		tercet.OnTimer(markAllInAPause)
		tercet.Transact(func(tx *tercet.Tx) error { return markAllInAPause(tx, tercet.Timer{}) })
	case "/report":
		log.Print("waiting")
		for len(booked()) < 2 {
			time.Sleep(20 * time.Millisecond)
		}
		token, _ := tercet.Secret("token")
		reply.Write(token)
	case "/log":
		os.WriteFile("/data/log", []byte("a line"), 0o600)
	case "/keep":
		for range 40 {
			table = append(table, make([]byte, 100_000))
		}
	case "/litter":
		for range 100 {
			garbage = make([]byte, 16_000)
		}
	}
}

// Stopped at the start, so that only a request sets it going.
var flush = time.AfterFunc(time.Hour, func() {})

func main() {
	flush.Stop()
	if os.Getenv("SAVES") != "" {
		tercet.OnUpgrade(nothing)
	}
	isSaving := false
	if os.Getenv("SAVES_SLOWLY") != "" {
		tercet.OnUpgrade(func() error { isSaving = true; time.Sleep(time.Second); return nil })
	}
	if os.Getenv("TICKS") != "" {
		go func() {
			for range time.Tick(50 * time.Millisecond) {
				if isSaving {
					charge()
				}
			}
		}()
	}
	if os.Getenv("HAS_A_WORKER") != "" {
		go func() { time.Sleep(<-queue); book(nothing) }()
	}
	if os.Getenv("GATHERS") != "" {
		tercet.OnTimer(func(*tercet.Tx, tercet.Timer) error {
			close(batch)
			batch = make(chan struct{})
			return nil
		})
	}
	if os.Getenv("PAYS_OUT") != "" {
		go payOut()
	}
	if os.Getenv("BY_SERVE") != "" {
		log.Fatal(tercet.Serve(http.HandlerFunc(route)))
	}
	listener, _ := tercet.Listen()
	server := http.Server{Handler: http.HandlerFunc(route), ReadTimeout: time.Minute, IdleTimeout: time.Minute}
	log.Fatal(server.Serve(listener))
}
