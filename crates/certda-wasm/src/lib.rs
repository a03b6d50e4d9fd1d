//! The verification logic of `certda-core` as a WebAssembly module without imports.
//!
//! The host writes a Borsh-encoded [`Request`](verifier::Request) to the address that
//! [`allocate_request`] returns, calls [`handle_request`], and reads the JSON response:
//! `{"Ok": ...}` or `{"Err": {"reason": ..., "message": ...}}`. The only host is
//! `clients/typescript/src/core.ts`.

#[cfg(target_family = "wasm")]
mod blst_port;
mod failure;
#[cfg(any(target_family = "wasm", test))]
mod field;
mod verifier;
mod views;

use std::cell::RefCell;
use verifier::Verifier;

#[derive(Default)]
struct Instance {
    verifier: Verifier,
    request: Vec<u8>,
    response: Vec<u8>,
}

thread_local! {
    static INSTANCE: RefCell<Instance> = RefCell::default();
}

/// Returns the address of a buffer of `length` bytes for the next request.
#[unsafe(no_mangle)]
pub extern "C" fn allocate_request(length: usize) -> *mut u8 {
    INSTANCE.with_borrow_mut(|instance| {
        instance.request = vec![0; length];
        instance.request.as_mut_ptr()
    })
}

/// Returns the address of the response, which stays valid until the next call.
#[unsafe(no_mangle)]
pub extern "C" fn handle_request() -> *const u8 {
    INSTANCE.with_borrow_mut(|instance| {
        let request = std::mem::take(&mut instance.request);
        let result = instance.verifier.handle_request(request);
        instance.response = serde_json::to_vec(&result).expect("every map has string keys");
        instance.response.as_ptr()
    })
}

#[unsafe(no_mangle)]
pub extern "C" fn get_response_length() -> usize {
    INSTANCE.with_borrow(|instance| instance.response.len())
}
