package tercet

import (
	"net"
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
	return connection{accepted.(*net.TCPConn)}, nil
}

type connection struct{ *net.TCPConn }

func (own connection) Read(buffer []byte) (int, error) {
	size, err := own.TCPConn.Read(buffer)
	if size > 0 {
		noteInput()
	}
	return size, err
}

// A write never waits. So a deadline for it could only throw away the reply to work that has been
// done, as it would after any long pause of the cluster.
func (connection) SetWriteDeadline(time.Time) error { return nil }

// A request comes whole, so a deadline for reading could only close an idle connection, and its timer
// would keep the program from rest. One in the past is how net/http interrupts a read.
func (own connection) SetReadDeadline(deadline time.Time) error {
	if time.Until(deadline) > 0 {
		deadline = time.Time{}
	}
	return own.TCPConn.SetReadDeadline(deadline)
}

func (own connection) SetDeadline(deadline time.Time) error { return own.SetReadDeadline(deadline) }
