"""An HTTP/2 client, by prior knowledge. All of a client's tries at a gateway share a connection.

Like `Wire` it never retries by itself. A try that runs out of patience resets its stream.
"""

import asyncio
from dataclasses import dataclass, field
from time import monotonic

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.exceptions import StreamClosedError

from record import SILENCE, TURNED_AWAY, UNSENT, Exchange
from wire import note_answer

MOST_STREAMS = 100  # Resets count too, so the gateway's 128 can still be passed.


@dataclass
class _Stream:
    exchange: Exchange
    unsent: bytes
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    ended: asyncio.Event = field(default_factory=asyncio.Event)


class _LingeringConnection(H2Connection):
    """The library gives up at a GOAWAY, though the replies to earlier streams are still to come."""

    def _receive_goaway_frame(self, frame):
        event = events.ConnectionTerminated()
        event.last_stream_id = frame.last_stream_id
        return [], [event]


class _Connection(asyncio.Protocol):
    def __init__(self):
        self._h2 = _LingeringConnection(H2Configuration(header_encoding="latin-1"))
        self._streams = {}
        self._transport = None
        self.is_open = True

    @property
    def has_room(self):
        return self.is_open and self._h2.open_outbound_streams < MOST_STREAMS

    def connection_made(self, transport):
        self._transport = transport
        self._h2.initiate_connection()

    def connection_lost(self, exc):
        self.is_open = False
        for number in list(self._streams):
            self._end(number)

    def data_received(self, data):
        for event in self._h2.receive_data(data):
            self._handle(event)
        self._flush()

    def abort(self):
        self._transport.abort()

    async def ask(self, message, exchange):
        number = self._h2.get_next_available_stream_id()
        stream = self._streams[number] = _Stream(exchange, message.body)
        self._h2.send_headers(number, [
            (":method", message.method), (":scheme", "http"), (":authority", message.host),
            (":path", message.target), *message.headers.items()], end_stream=not message.body)
        exchange.status, exchange.sent = SILENCE, monotonic()
        self._flush()
        exchange.followed = False
        try:
            await stream.ended.wait()
        finally:
            if self._streams.pop(number, None) or stream.unsent:
                self._cancel(number)

    def _handle(self, event):
        if isinstance(event, events.DataReceived):
            self._h2.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        if isinstance(event, events.ConnectionTerminated):
            self.is_open = False
            for number in [each for each in self._streams if each > event.last_stream_id]:
                self._end(number).exchange.status = TURNED_AWAY
        elif stream := self._streams.get(getattr(event, "stream_id", 0)):
            self._advance(stream, event)

    def _advance(self, stream, event):
        if isinstance(event, events.ResponseReceived):
            stream.headers = dict(event.headers)
        elif isinstance(event, events.DataReceived):
            stream.body += event.data
        elif isinstance(event, events.StreamEnded):
            note_answer(stream.exchange, int(stream.headers[":status"]), stream.headers,
                        stream.body)
            self._end(event.stream_id)
        elif isinstance(event, events.StreamReset):
            if event.error_code == ErrorCodes.REFUSED_STREAM:
                stream.exchange.status = TURNED_AWAY
            self._end(event.stream_id)

    def _end(self, number):
        stream = self._streams.pop(number)
        stream.ended.set()
        return stream

    def _cancel(self, number):
        try:
            self._h2.reset_stream(number, ErrorCodes.CANCEL)
        except StreamClosedError:
            return
        self._flush()

    def _flush(self):
        """Sends as much of each body as the windows allow."""
        for number, stream in self._streams.items():
            while stream.unsent and (room := min(self._h2.local_flow_control_window(number),
                                                 self._h2.max_outbound_frame_size)) > 0:
                piece, stream.unsent = stream.unsent[:room], stream.unsent[room:]
                self._h2.send_data(number, piece, end_stream=not stream.unsent)
        if (frames := self._h2.data_to_send()) and not self._transport.is_closing():
            self._transport.write(frames)
            for stream in self._streams.values():
                stream.exchange.followed = True


class Wire2:
    def __init__(self, address):
        self._address = address
        self._connections = []  # Each with its port.

    async def exchange(self, port, messages, respond_async, patience):
        """Sends the messages, given by request id, once and each on a stream of its own."""
        exchanges = [Exchange(each, port, respond_async, monotonic(), 0, UNSENT, http2=True)
                     for each in messages]
        await asyncio.gather(*(self._ask(messages[each.request], each, patience)
                               for each in exchanges))
        return exchanges

    def close(self):
        for _, connection in self._connections:
            connection.abort()

    async def _ask(self, message, exchange, patience):
        try:
            async with asyncio.timeout(patience):
                connection = self._kept(exchange.gateway)
                exchange.dialled = not connection
                connection = connection or await self._dial(exchange.gateway)
                if connection.is_open:
                    await connection.ask(message, exchange)
        except OSError as error:
            exchange.gave_up = isinstance(error, TimeoutError)
        exchange.ended = exchange.ended or monotonic()

    def _kept(self, port):
        return next((each for its_port, each in self._connections
                     if its_port == port and each.has_room), None)

    async def _dial(self, port):
        _, connection = await asyncio.get_running_loop().create_connection(
            _Connection, self._address, port)
        self._connections = [each for each in self._connections if each[1].is_open]
        self._connections.append((port, connection))
        return connection
