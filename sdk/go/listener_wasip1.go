package tercet

import (
	"net"
	"os"
	"sync"
	"time"
)

type listener struct {
	net.Listener
	file *os.File // The same descriptor, for the watchdog.
	// Not before the first Accept: a program that asks for input has taken over from the last.
	watch sync.Once
}

func listen() (net.Listener, error) {
	file, err := preopened("LISTEN_FD")
	if err != nil {
		return nil, err
	}
	opened, err := net.FileListener(file)
	if err != nil {
		file.Close()
		return nil, err
	}
	return &listener{Listener: opened, file: file}, nil
}

func (own *listener) Accept() (net.Conn, error) {
	own.watch.Do(func() { watchTimers(own.file) })
	accepted, err := own.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return connection{accepted.(*net.TCPConn)}, nil
}

func (own *listener) Close() error {
	watchdog.isPossible.Store(false)
	own.file.Close()
	return own.Listener.Close()
}

type connection struct{ *net.TCPConn }

func (own connection) Read(buffer []byte) (int, error) {
	size, err := own.TCPConn.Read(buffer)
	if size > 0 {
		noteRequest()
	}
	return size, err
}

func (own connection) Write(buffer []byte) (int, error) {
	watchdog.isOnRequest.Store(false)
	return own.TCPConn.Write(buffer)
}

// A write never waits. So a deadline for it could only throw away the reply to work that has been
// done, as it would after any long pause of the cluster.
func (connection) SetWriteDeadline(time.Time) error { return nil }

func (own connection) SetDeadline(deadline time.Time) error { return own.SetReadDeadline(deadline) }
