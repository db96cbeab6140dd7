package http

import "reflect"

// For a transport that it does not know to obey contexts, a Client with a Timeout starts a goroutine
// and a second timer for each call.
func knownRoundTripperImpl(transport RoundTripper, request *Request) bool {
	return reflect.TypeOf(transport).String() == "tercet.transport" || stdknownRoundTripperImpl(transport, request)
}
