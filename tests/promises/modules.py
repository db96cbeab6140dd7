"""Modules that no compiler would make, written as bytes."""


def _number(value):
    low, rest = value & 0x7f, value >> 7
    return bytes([low | 0x80]) + _number(rest) if rest else bytes([low])


def _sized(content):
    return _number(len(content)) + content


def _module(code, global_=None):
    """Its `_start` is the code, and function 0 is `tercet.wait`."""
    sections = {1: [b"\x60\x01\x7e\x01\x7f", b"\x60\x00\x00"],
                2: [_sized(b"tercet") + _sized(b"wait") + b"\x00\x00"],
                3: [b"\x01"],
                5: [b"\x00\x01"],
                6: [b"\x7f\x00" + global_] if global_ else [],
                7: [_sized(b"_start") + b"\x00\x01", _sized(b"memory") + b"\x02\x00"],
                10: [_sized(b"\x00" + code + b"\x0b")]}
    return b"\0asm\x01\0\0\0" + b"".join(
        bytes([number]) + _sized(_number(len(items)) + b"".join(items))
        for number, items in sections.items())


def ends_at_its_first_request():
    """A trap there would cost only that request."""
    return _module(b"\x42\x7f\x10\x00\x1a")


def hostile(random, sound):
    """Those that must be refused, and then a sound module with a few bytes changed."""
    yield True, _module(b"\x00")  # It traps while it starts.
    yield True, _module(b"\x41\x00\xfd\x5c\x02\x00\x1a")  # A load of SIMD's.
    yield True, _module(b"", global_=b"\x03\x40")  # A loop where a constant belongs.
    yield True, _module(b"\x02\x40" * 500_000 + b"\x0b" * 500_000)
    yield True, _module(b"\x1a" * 1_000_000)  # An error for each instruction.
    for _ in range(20):
        mutant = bytearray(sound)
        for _ in range(random.randint(1, 4)):
            mutant[random.randrange(8, len(mutant))] = random.randrange(256)
        yield False, bytes(mutant)
