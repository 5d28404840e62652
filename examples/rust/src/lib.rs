//! A carrier's register of bills of lading. Each bill is held by one ledger, which alone can pass it on.

mod ferry;

use ferry::{Answer, Input, EXECUTE, INVOKE, QUERY};

#[no_mangle]
pub extern "C" fn ferry_start() -> u32 {
    1 << EXECUTE | 1 << INVOKE | 1 << QUERY
}

#[no_mangle]
pub extern "C" fn ferry_run(handler: u32, size: usize) -> u32 {
    let record = ferry::take(size);
    let input = Input::decode(&record);
    ferry::finish(match handler {
        // The carrier's own app issues a bill, which nobody holds yet.
        INVOKE => pass(input.payload, b"", "the bill is issued already"),
        EXECUTE => pass(input.payload, input.from_ledger, "the caller does not hold the bill"),
        _ => Ok(ferry::get(input.payload)),
    })
}

/// The order is a bill's number and its next holder, as in "BL-7 bank".
fn pass(order: &[u8], from: &[u8], otherwise: &'static str) -> Answer {
    let (bill, to) = std::str::from_utf8(order)
        .ok()
        .and_then(|text| text.split_once(' '))
        .filter(|(bill, to)| !bill.is_empty() && !to.is_empty())
        .ok_or("an order is a bill and its next holder")?;
    if ferry::get(bill.as_bytes()) != from {
        return Err(otherwise);
    }
    ferry::set(bill.as_bytes(), to.as_bytes());
    ferry::log(order);
    Ok(format!("{to} holds {bill}").into_bytes())
}
