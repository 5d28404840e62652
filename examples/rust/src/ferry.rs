//! The part of docs/apps/module-interface.md that this example needs. It uses no crate.

mod host {
    #[link(wasm_import_module = "ferry")]
    extern "C" {
        pub fn take(to: *mut u8);
        pub fn get(key: *const u8, key_size: usize) -> usize;
        pub fn set(key: *const u8, key_size: usize, value: *const u8, value_size: usize);
        pub fn log(data: *const u8, size: usize);
        pub fn output(data: *const u8, size: usize);
    }
}

pub const EXECUTE: u32 = 1;
pub const INVOKE: u32 = 9;
pub const QUERY: u32 = 11;

const FAILED: u32 = 1;

/// A handler's result, or the text with which it refuses.
pub type Answer = Result<Vec<u8>, &'static str>;

/// Some fields of a handler's input.
#[derive(Default)]
pub struct Input<'a> {
    pub payload: &'a [u8],
    pub from_ledger: &'a [u8],
}

impl<'a> Input<'a> {
    /// Passes over every other field, so that the ledger can add some.
    pub fn decode(mut rest: &'a [u8]) -> Self {
        let mut input = Self::default();
        while !rest.is_empty() {
            let (tag, number) = (varint(&mut rest), varint(&mut rest));
            if tag & 7 == 2 {
                let bytes;
                (bytes, rest) = rest.split_at(number as usize);
                match tag >> 3 {
                    1 => input.payload = bytes,
                    2 => input.from_ledger = bytes,
                    _ => {}
                }
            }
        }
        input
    }
}

fn varint(rest: &mut &[u8]) -> u64 {
    let (mut value, mut shift) = (0, 0);
    loop {
        let byte = rest[0];
        *rest = &rest[1..];
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return value;
        }
        shift += 7;
    }
}

/// Fetches the bytes that the host holds ready.
pub fn take(size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    // SAFETY: the host writes as many bytes as it has announced.
    unsafe { host::take(bytes.as_mut_ptr()) };
    bytes
}

/// The value is empty if the key has none.
pub fn get(key: &[u8]) -> Vec<u8> {
    // SAFETY: the host only reads the slice, here and below.
    take(unsafe { host::get(key.as_ptr(), key.len()) })
}

pub fn set(key: &[u8], value: &[u8]) {
    unsafe { host::set(key.as_ptr(), key.len(), value.as_ptr(), value.len()) }
}

pub fn log(data: &[u8]) {
    unsafe { host::log(data.as_ptr(), data.len()) }
}

/// Gives the host a handler's answer, and returns the status for `ferry_run`.
pub fn finish(answer: Answer) -> u32 {
    let (bytes, status) = match &answer {
        Ok(result) => (result.as_slice(), 0),
        Err(text) => (text.as_bytes(), FAILED),
    };
    unsafe { host::output(bytes.as_ptr(), bytes.len()) };
    status
}
