//! Keeps small freed blocks in lists by size, in front of the system's allocator. A request
//! mostly asks for what the last one freed.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr;

const STEP: usize = 16;
/// The most that the system gives by its quick path.
const ALIGNMENT: usize = 8;
const CLASSES: usize = 64;
/// Of one size. The rest go back to the system, so that all the lists hold about 1 MiB at most.
const MAX_FREE_BLOCKS: usize = 32;

#[derive(Clone, Copy)]
struct FreeList {
    /// Each block begins with the list of those after it.
    first: *mut FreeList,
    length: usize,
}

struct Allocator(Cell<[FreeList; CLASSES]>);

// A guest has one thread.
unsafe impl Sync for Allocator {}

#[global_allocator]
static ALLOCATOR: Allocator =
    Allocator(Cell::new([FreeList { first: ptr::null_mut(), length: 0 }; CLASSES]));

impl Allocator {
    fn list_for(&self, layout: Layout) -> Option<&Cell<FreeList>> {
        let lists: &Cell<[FreeList]> = &self.0;
        lists
            .as_slice_of_cells()
            .get((layout.size() - 1) / STEP)
            .filter(|_| layout.align() <= ALIGNMENT)
    }
}

/// What the system is asked for, so that a block fits any size of its class.
unsafe fn rounded(size: usize, layout: Layout) -> Layout {
    Layout::from_size_align_unchecked(
        (size + STEP - 1) / STEP * STEP,
        layout.align().max(ALIGNMENT),
    )
}

unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match self.list_for(layout) {
            Some(list) if list.get().length > 0 => list.replace(*list.get().first).first.cast(),
            _ => System.alloc(rounded(layout.size(), layout)),
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match self.list_for(layout) {
            Some(list) if list.get().length < MAX_FREE_BLOCKS => {
                let longer = FreeList { first: block.cast(), length: list.get().length + 1 };
                longer.first.write(list.replace(longer));
            }
            _ => System.dealloc(block, rounded(layout.size(), layout)),
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if self.list_for(layout).is_none() {
            let size = rounded(size, layout).size();
            return System.realloc(block, rounded(layout.size(), layout), size);
        }
        let moved = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
        if !moved.is_null() {
            ptr::copy_nonoverlapping(block, moved, size.min(layout.size()));
            self.dealloc(block, layout);
        }
        moved
    }
}
