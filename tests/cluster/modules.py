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


def padded(module, size, seed=0):
    """The same guest in a file of exactly `size` bytes, most of which do not compress."""
    length = size - len(module) - 6
    five_bytes = bytes(length >> 7 * at & 0x7f | (at < 4) << 7 for at in range(5))
    return module + b"\0" + five_bytes + sized(b"x") + random.Random(seed).randbytes(length - 2)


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


def vector(items):
    items = list(items)
    return leb(len(items)) + b"".join(items)


def declaring(**lists):
    """A guest whose _start does nothing, with these items added to its sections."""
    imported = len(lists.get("imports", ()))
    sections = {"types": (1, [b"\x60\0\0"]), "imports": (2, []), "functions": (3, [b"\0"]),
                "tables": (4, []), "memories": (5, [b"\0\1"]), "globals": (6, []),
                "exports": (7, [sized(b"_start") + b"\0" + leb(imported)]), "elements": (9, []),
                "bodies": (10, [body(b"")]), "data": (11, [])}
    return b"\0asm\1\0\0\0" + b"".join(section(number, vector(own + lists.get(name, [])))
                                       for name, (number, own) in sections.items())


def with_function(code, locals_=0):
    declared = vector([leb(locals_) + b"\x7f"] if locals_ else [])
    return declaring(functions=[b"\0"], bodies=[sized(declared + code + b"\x0b")])


def signature(parameters=0, results=0):
    return b"\x60" + sized(b"\x7f" * parameters) + sized(b"\x7f" * results)


def with_parameters(count):
    """Its functions have so many in all."""
    whole, rest = divmod(count, 250)
    return declaring(types=[signature(250), signature(rest)], functions=[b"\1"] * whole + [b"\2"],
                     bodies=[body(b"")] * (whole + 1))


# Those of docs/instruction-clock.md, each with a function that makes a module with that many.
LOAD_LIMITS = {
    "a function's bytes": (8 << 20, lambda n: with_function(b"\1" * (n - 2))),
    "functions": (500_000, lambda n: declaring(functions=[b"\0"] * (n - 1), bodies=[body(b"")] * (n - 1))),
    "all parameters": (10_000_000, with_parameters),
    "types": (100_000, lambda n: declaring(types=[signature()] * (n - 1))),
    "imports": (100_000, lambda n: declaring(imports=[sized(b"tercet") + sized(b"ask_to_save") + b"\0\0"] * n)),
    "globals": (100_000, lambda n: declaring(globals=[b"\x7f\1\x41\0\x0b"] * n)),
    "exports": (100_000, lambda n: declaring(exports=[sized(b"%d" % at) + b"\0\0" for at in range(n - 1)])),
    "data segments": (100_000, lambda n: declaring(data=[b"\1\1x"] * n)),
    "element segments": (100_000, lambda n: declaring(elements=[b"\1\0\1\0"] * n)),
    "elements": (1_000_000, lambda n: declaring(elements=[b"\1\0" + sized(bytes(n))])),
    "tables": (32, lambda n: declaring(tables=[b"\x70\0\1"] * n)),
    "parameters": (256, lambda n: declaring(types=[signature(n)])),
    "results": (64, lambda n: declaring(types=[signature(0, n)])),
    "locals": (50_000, lambda n: with_function(b"", n)),
    "locals and operands": (65_000, lambda n: with_function(b"\x41\0" * (n - 50_000) + b"\x1a" * (n - 50_000), 50_000)),
    "nested blocks": (100_000, lambda n: with_function(nested(b"", n))),
}


def with_translated_code(size):
    """Each destination of a branch takes 16 bytes of that."""
    return guest(b"", others=[nested(b"\x41\0\x0e" + sized(bytes(size // 16 // 8)) + b"\0", 1)] * 8)


def with_listed_values(count):
    """Each of its calls takes 64 values and gives 64."""
    return declaring(types=[signature(64, 64)], functions=[b"\1"],
                     bodies=[body(b"\x41\0" * 64 + b"\x10\1" * (count // 128))])
