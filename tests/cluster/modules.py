"""Modules written as bytes, for those that no compiler would make."""

import random


def leb(number):
    more = number >> 7
    return bytes([number & 0x7f | 0x80]) + leb(more) if more else bytes([number])


def section(number, contents):
    return bytes([number]) + leb(len(contents)) + contents


def sized(contents):
    return leb(len(contents)) + contents


def body(code):
    return sized(b"\0" + code + b"\x0b")


def guest(code, globals_=b"\0", others=()):
    """It has one page of memory, and its _start is `code`. Nothing calls the `others`."""
    count = 1 + len(others)
    return (b"\0asm\1\0\0\0" + section(1, b"\1\x60\0\0") + section(3, sized(bytes(count))) +
            section(5, b"\1\0\1") + section(6, globals_) + section(7, b"\1\6_start\0\0") +
            section(10, leb(count) + b"".join(map(body, (code, *others)))))


def take_leb(data, at):
    """Returns the number, and where it ends."""
    number = shift = 0
    while True:
        number |= (data[at] & 0x7f) << shift
        at, shift = at + 1, shift + 7
        if data[at - 1] < 0x80:
            return number, at


def enlarged(module, size):
    """The same guest with about `size` bytes more, of functions that nothing calls."""
    draw = random.Random(size)
    # Each adds a constant to a word of memory, unless another word is zero.
    statements = [b"\x41%c\x28\2\0\x04\x40\x41\0\x41\0\x28\2%c\x41%c\x6a\x36\2\0\x0b" %
                  tuple(draw.randrange(64) for _ in range(3)) for _ in range(1000)]
    kinds = [body(b"".join(draw.choices(statements, k=100))) for _ in range(1000)]
    bodies = draw.choices(kinds, k=size // len(kinds[0]))

    result, at, new_type = module[:8], 8, None
    while at < len(module):
        length, start = take_leb(module, at + 1)
        number, contents, at = module[at], module[start:start + length], start + length
        if number in (1, 3, 10):
            count, start = take_leb(contents, 0)
            new_type = count if number == 1 else new_type
            more = {1: [b"\x60\0\0"], 3: [leb(new_type)] * len(bodies), 10: bodies}[number]
            contents = leb(count + len(more)) + contents[start:] + b"".join(more)
        result += section(number, contents)
    return result


def nested(code, depth):
    return b"\x02\x40" * depth + code + b"\x0b" * depth


SIMD_LOAD = guest(b"\x41\0\xfd\x5c\2\0\x1a")
LOOP_IN_GLOBAL = guest(b"", b"\1\x7f\0\x03\x40")
DEEPEST = guest(nested(b"", 100_000))
# Its fault is in its last function.
SLOW = guest(b"", others=[b"\x41\0\x1a" * 2_000_000, b"\x1a"])


def greedy():
    """Each of its bytes is a branch's destination, which takes twenty once it is translated."""
    return guest(b"", others=[nested(b"\x41\0\x0e" + sized(bytes(7_800_000)) + b"\0", 1)] * 8)
