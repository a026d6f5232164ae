//! Keeps a console's wardens informed, also while nobody calls, so that no request has to wait for the keepers.

use net::Wardens;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const PAUSE: Duration = Duration::from_secs(1);

/// Runs `server` once the keepers have had their time to answer. `follow` tells the wardens the present plans.
pub async fn informed<T>(
    wardens: &Arc<Wardens>,
    follow: impl Fn(),
    server: impl Future<Output = T>,
) -> T {
    let _ = timeout(net::revocations::LIMIT, wardens.clone().consult()).await;
    let mut server = std::pin::pin!(server);
    loop {
        tokio::select! {
            outcome = &mut server => return outcome,
            () = sleep(PAUSE) => follow(),
        }
        tokio::spawn(wardens.clone().consult());
    }
}
