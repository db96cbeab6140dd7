package tercet

import (
	"net"
	"sync"
	"time"
)

// What Listen gives to a server of the guest's own.
type listener struct{ net.Listener }

func listen() (net.Listener, error) {
	opened, err := openListener()
	if err != nil {
		return nil, err
	}
	return listener{opened}, nil
}

func (own listener) Accept() (net.Conn, error) {
	accepted, err := own.Listener.Accept()
	if err != nil {
		return nil, err
	}
	beginServing()
	countConnection()
	return connection{accepted.(*net.TCPConn), new(sync.Once)}, nil
}

// A write never waits. So a deadline for it could only throw away the reply to work that has been
// done, as it would after any long pause of the cluster.
type connection struct {
	*net.TCPConn
	closing *sync.Once
}

func (own connection) Close() error {
	own.closing.Do(func() { openConnections.Add(-1) })
	return own.TCPConn.Close()
}

func (own connection) Read(buffer []byte) (int, error) {
	size, err := own.TCPConn.Read(buffer)
	if size > 0 {
		noteInput()
		enterWork(0)
	}
	return size, err
}

func (connection) SetWriteDeadline(time.Time) error { return nil }

func (own connection) SetDeadline(deadline time.Time) error { return own.SetReadDeadline(deadline) }
