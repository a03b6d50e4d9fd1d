//! Lets the cache misses of several values overlap. Between two requests of a connection, its state
//! leaves the caches, and a lock on each of its parts would wait for them one after another.

/// Starts to load `value` into the cache, but not what it points to.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..start.addr() % LINE_BYTES + size_of_val(value)).step_by(LINE_BYTES) {
        let _line = start.wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: every x86-64 CPU has the instruction, which accepts any address.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_line);
        }
    }
}
