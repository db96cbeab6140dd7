package runtime

import "unsafe"

// Go's background sweeper is always ready to run until the whole heap is swept, and on WASI the
// scheduler polls for requests only when nothing is. So each collection would keep them waiting for
// milliseconds more. Without it, each allocation sweeps its share, as in any program that is busy.
func bgsweep(started chan int) { started <- 1 }

// Up to this size an object has no header.
const maxQuickSize = 512

// By size in words, times two, plus one for an object with no pointers. Each is noted from what Go's
// own allocator did with the first such object, and is zero until then.
var spanClassesBySize [2*maxQuickSize/8 + 2]spanClass

// Go's own allocator asks some twenty questions for each object, most of them about other threads,
// debugging and profiles. This serves the usual case: a small object, between collections, from a
// span that has a free slot at hand. It calls nothing that could yield.
func mallocgc(size uintptr, typ *_type, needsZeros bool) unsafe.Pointer {
	processor := getg().m.p.ptr()
	if size-1 >= maxQuickSize || gcphase != _GCoff || processor == nil || MemProfileRate != 0 || debug.malloc {
		return stdmallocgc(size, typ, needsZeros)
	}
	cache, index := processor.mcache, (size+7)>>3<<1
	hasPointers := typ != nil && typ.PtrBytes != 0
	isTiny := !hasPointers && size < maxTinySize
	if isTiny {
		// Such objects share a block, each aligned as its size suggests.
		alignment := size & -size
		if offset := (cache.tinyoffset + alignment - 1) & -alignment; offset+size <= maxTinySize && cache.tiny != 0 {
			cache.tinyoffset = offset + size
			cache.tinyAllocs++
			return unsafe.Pointer(cache.tiny + offset)
		}
		index, needsZeros = maxTinySize>>3<<1, true
	}
	if !hasPointers {
		index++
	}
	class := spanClassesBySize[index]
	if class == 0 {
		object := stdmallocgc(size, typ, needsZeros)
		spanClassesBySize[index] = spanOf(uintptr(object)).spanclass
		return object
	}
	span := cache.alloc[class]
	address := uintptr(nextFreeFast(span))
	if address == 0 {
		return stdmallocgc(size, typ, needsZeros)
	}
	if needsZeros && span.needzero != 0 {
		memclrNoHeapPointers(unsafe.Pointer(address), span.elemsize)
	}
	if hasPointers {
		cache.scanAlloc += span.writeHeapBitsSmall(address, size, typ)
	} else if isTiny && (size < cache.tinyoffset || cache.tiny == 0) {
		cache.tiny, cache.tinyoffset = address, size
	}
	span.freeIndexForScan = span.freeindex
	return unsafe.Pointer(address)
}
