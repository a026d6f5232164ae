//! Where a console listens.

use deploy::Error;
use net::{Network, Server, Wardens};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;

/// An address for TLS, or none for plain HTTP on loopback.
#[derive(Clone, Copy)]
pub struct Listen(pub Option<IpAddr>);

/// The first that the bundle's certificate has.
fn public_name(network: &Network) -> Option<String> {
    network.credentials.grant()?.rights?.addresses.pop_first()
}

impl Listen {
    pub fn socket(self, port: u16) -> SocketAddr {
        (self.0.unwrap_or(Ipv4Addr::LOCALHOST.into()), port).into()
    }

    pub fn url(self, network: &Network, port: u16) -> String {
        match self.0.and(public_name(network)) {
            Some(address) => {
                format!("https://{}/", net::Host { address, ..Default::default() }.authority(port))
            }
            None => format!("http://{}/", self.socket(port)),
        }
    }

    /// It shows the certificate of `shown`, if it speaks TLS.
    pub fn on_first(
        self,
        wardens: &Arc<Wardens>,
        shown: &Network,
        ports: &[u16],
    ) -> Result<Server, Error> {
        let shown = self.0.map(|_| shown);
        if shown.is_some_and(|it| public_name(it).is_none()) {
            let cause = "--listen needs a bundle that `lockstep issue` has written with --serve";
            return Err(Error::Refused(cause.into()));
        }
        let bind = |port| {
            Server::for_console(wardens.clone(), shown.map(|it| &it.credentials), self.socket(port))
        };
        let (&last, others) = ports.split_last().unwrap_or((&0, &[]));
        Ok(others.iter().find_map(|&port| bind(port).ok()).map_or_else(|| bind(last), Ok)?)
    }
}
