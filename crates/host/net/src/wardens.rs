//! A server's wardens, and which of them have a say in a request.

use crate::guard::unnamed_bearer;
use crate::warden::{UNSURE, Warden, Wish};
use crate::{Denial, Network, Operator, lock};
use futures_util::future::join_all;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

pub struct Wardens {
    pub(crate) own: Arc<Warden>,
    /// None unless the server is a railway's console.
    areas: Option<Mutex<BTreeMap<String, Arc<Warden>>>>,
}

/// Splits a railway's `/areas/NAME/REST` into the name and `/REST`.
pub fn area_in(target: &str) -> Option<(&str, &str)> {
    let target = target.strip_prefix("/areas/")?;
    Some(target.split_at(target.find(['/', '?']).unwrap_or(target.len())))
}

impl Wardens {
    pub fn of(network: &Network) -> Arc<Self> {
        Arc::new(Self { own: Warden::new(network.clone()), areas: None })
    }

    /// The token of `own` holds for all areas. A named bundle's holds for those that have signed it.
    pub fn of_railway(own: &Network, areas: &[(String, Network)]) -> Arc<Self> {
        let areas = areas.iter().cloned().map(|(name, it)| (name, Warden::new(it))).collect();
        Arc::new(Self { own: Warden::new(own.clone()), areas: Some(Mutex::new(areas)) })
    }

    /// Tells a console's wardens the present plan of its deployment, or of one of its areas.
    pub fn follow(&self, area: Option<&str>, network: &Network) {
        let is_its =
            |it: &Warden| it.network.credentials.certificate == network.credentials.certificate;
        if let Some((name, areas)) = area.zip(self.areas.as_ref()) {
            let mut areas = lock(areas);
            match areas.get(name).filter(|it| is_its(it)) {
                Some(warden) => warden.follow(network),
                None => drop(areas.insert(name.into(), Warden::new(network.clone()))),
            }
        } else if is_its(&self.own) {
            self.own.follow(network);
        }
    }

    pub fn retain_areas(&self, is_present: impl Fn(&str) -> bool) {
        self.areas.iter().for_each(|it| lock(it).retain(|name, _| is_present(name)));
    }

    /// Asks for the revocations. A console must do so every second, since it has no supervisor for that.
    pub async fn consult(self: Arc<Self>) {
        let mut all = self.all();
        all.retain(|it| it.network.credentials.certificate.is_some());
        join_all(all.iter().map(Warden::consult)).await;
    }

    /// Whose token it is, for a server that does not speak HTTP.
    pub fn bearer(&self, token: &str) -> Option<Operator> {
        let network = &self.own.network;
        unnamed_bearer(network, token).or_else(|| Operator::of_token(&network.credentials, token))
    }

    /// Judges such a server's login as it would a `GET`, and has a denial written down.
    pub async fn let_read(&self, operator: &Operator) -> Result<(), String> {
        let wish = Wish::new(true, "");
        let Some(refusal) = self.own.check(operator, wish).await else { return Ok(()) };
        let Some(denial) = refusal.extensions().get::<Denial>() else { return Err(UNSURE.into()) };
        self.own.report(operator, denial).await;
        Err(denial.to_string())
    }

    pub fn has_revoked(&self, operator: &Operator) -> bool {
        self.own.is_revoked(operator)
    }

    /// Those whose named bundles it takes.
    pub(crate) fn all(&self) -> Vec<Arc<Warden>> {
        match &self.areas {
            Some(areas) => lock(areas).values().cloned().collect(),
            None => vec![self.own.clone()],
        }
    }

    /// Those of all deployments that the answer to this path is about.
    pub(crate) fn concerned(&self, path: &str) -> Vec<Arc<Warden>> {
        match self.areas.as_ref().zip(area_in(path)) {
            Some((areas, (name, _))) => Vec::from_iter(lock(areas).get(name).cloned()),
            None => self.all(),
        }
    }
}
