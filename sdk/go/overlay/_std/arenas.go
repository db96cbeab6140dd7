package runtime

import "unsafe"

// Before 1.24, Go aligns each arena of its heap by taking twice the room, and never uses the other
// half for the heap. So a guest would run out of memory at half of its --memory-mib. Go keeps the
// whole of a block that is aligned already.
func sysReserveOS(hint unsafe.Pointer, size uintptr) unsafe.Pointer {
	if hint == nil && size%heapArenaBytes == 0 {
		lock(&memlock)
		if gap := -uintptr(sbrk(0)) % heapArenaBytes; gap != 0 {
			if padding := sbrk(gap); padding != nil {
				memFree(padding, gap)
			}
		}
		unlock(&memlock)
	}
	return stdsysReserveOS(hint, size)
}
