//! The signals that end a host.

use tokio::signal::unix::{Signal, SignalKind, signal};

pub const INTERRUPTS: [SignalKind; 2] = [SignalKind::interrupt(), SignalKind::terminate()];

pub fn interrupts() -> std::io::Result<[Signal; 2]> {
    Ok([signal(INTERRUPTS[0])?, signal(INTERRUPTS[1])?])
}

pub async fn interrupted([interrupt, terminate]: &mut [Signal; 2]) {
    tokio::select! {
        _ = interrupt.recv() => {}
        _ = terminate.recv() => {}
    }
}
