"""Modules written as bytes, for those that no compiler would make."""


def leb(number):
    more = number >> 7
    return bytes([number & 0x7f | 0x80]) + leb(more) if more else bytes([number])


def section(number, contents):
    return bytes([number]) + leb(len(contents)) + contents


def guest(code, globals_=b"\0"):
    """It has one page of memory, and its _start is `code`."""
    body = b"\0" + code + b"\x0b"
    return (b"\0asm\1\0\0\0" + section(1, b"\1\x60\0\0") + section(3, b"\1\0") +
            section(5, b"\1\0\1") + section(6, globals_) + section(7, b"\1\6_start\0\0") +
            section(10, b"\1" + leb(len(body)) + body))


def nested(code, depth):
    return b"\x02\x40" * depth + code + b"\x0b" * depth


SIMD_LOAD = guest(b"\x41\0\xfd\x5c\2\0\x1a")
LOOP_IN_GLOBAL = guest(b"", b"\1\x7f\0\x03\x40")
DEEPEST = guest(nested(b"", 5000))
# These two are within the limit on instructions, and the parser keeps an error for each of theirs.
SLOW = guest(b"\x1a" * 1_000_000)
GREEDY = guest(b"\xfc\x0e\0\0" * 3_990_000)
