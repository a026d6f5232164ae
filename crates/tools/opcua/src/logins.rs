//! Who may log in, and for how long. The password is a bundle's token, and `net` judges it as it does for HTTP.

use crate::door::Door;
use async_trait::async_trait;
use client::feed::Feed;
use net::{Operator, Wardens, lock};
use opcua::nodes::DefaultTypeTree;
use opcua::server::authenticator::{self, AuthManager, Password, UserToken};
use opcua::server::diagnostics::NamespaceMetadata;
use opcua::server::node_manager::{NodeManager, RequestContext, ServerContext};
use opcua::server::{ServerBuilder, ServerEndpoint};
use opcua::types::{Error, NodeId, StatusCode, UserTokenPolicy, UserTokenType};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Between two questions about revocations.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Logins {
    /// With the bundle's own token, which is another in each run of a directory.
    wardens: Arc<Mutex<(String, Arc<Wardens>)>>,
    door: Arc<Door>,
    admits_anyone: bool,
}

impl Logins {
    pub fn new(cluster: &deploy::Cluster, door: Arc<Door>, admits_anyone: bool) -> Self {
        let wardens = (cluster.network.credentials.token.clone(), Wardens::of(&cluster.network));
        Self { wardens: Arc::new(wardens.into()), door, admits_anyone }
    }

    pub fn add_to(&self, builder: ServerBuilder) -> ServerBuilder {
        let this = self.clone();
        builder.with_authenticator(Arc::new(self.clone())).with_node_manager(|_| this)
    }

    fn wardens(&self) -> Arc<Wardens> {
        lock(&self.wardens).1.clone()
    }

    pub fn operator(&self, token: &UserToken) -> Option<Operator> {
        self.wardens().bearer(&token.0)
    }

    /// Asks the hosts of the present plan for their revocations.
    pub async fn inform(&self, feed: &Feed) {
        if let Ok(model) = feed.model().await {
            let (network, (token, wardens)) = (&model.cluster.network, &mut *lock(&self.wardens));
            if *token != network.credentials.token {
                (*token, *wardens) = (network.credentials.token.clone(), Wardens::of(network));
            }
            wardens.follow(None, network);
        }
        self.wardens().consult().await;
    }

    /// Ends each connection whose login no longer holds.
    pub async fn guard(&self, feed: &Feed) -> Infallible {
        loop {
            tokio::join!(tokio::time::sleep(PAUSE), self.inform(feed));
            let (wardens, mut verdicts) = (self.wardens(), HashMap::new());
            let judge = |token: &String| {
                UserToken(token.clone()).is_anonymous()
                    || wardens.bearer(token).is_some_and(|it| !wardens.has_revoked(&it))
            };
            for line in self.door.lines() {
                let mut holds = |it: &String| *verdicts.entry(it.clone()).or_insert_with_key(judge);
                if !lock(&line.tokens).iter().all(&mut holds) {
                    line.end.cancel();
                }
            }
        }
    }
}

#[async_trait]
impl AuthManager for Logins {
    async fn authenticate_anonymous_token(&self, _: &ServerEndpoint) -> Result<(), Error> {
        let refusal = || Error::new(StatusCode::BadIdentityTokenRejected, "a login is needed");
        self.admits_anyone.then_some(()).ok_or_else(refusal)
    }

    async fn authenticate_username_identity_token(
        &self,
        _: &ServerEndpoint,
        _: &str,
        password: &Password,
    ) -> Result<UserToken, Error> {
        let token = UserToken(password.get().trim().into());
        let denied = |cause: String| Error::new(StatusCode::BadUserAccessDenied, cause);
        let operator = self.operator(&token).ok_or(denied("the token is not this run's".into()))?;
        self.wardens().let_read(&operator).await.map_err(denied)?;
        Ok(token)
    }

    fn user_token_policies(&self, endpoint: &ServerEndpoint) -> Vec<UserTokenPolicy> {
        let policy = |policy_id, token_type| {
            let security_policy_uri = endpoint.password_security_policy().to_uri().into();
            UserTokenPolicy { policy_id, token_type, security_policy_uri, ..Default::default() }
        };
        let named = authenticator::user_pass_security_policy_id(endpoint);
        let anyone =
            self.admits_anyone.then(|| policy("anonymous".into(), UserTokenType::Anonymous));
        anyone.into_iter().chain([policy(named, UserTokenType::UserName)]).collect()
    }
}

/// It has no nodes. At each login the library asks its node managers for namespaces, and only then shows the session.
#[async_trait]
impl NodeManager for Logins {
    fn namespaces_for_user(&self, context: &RequestContext) -> Vec<NamespaceMetadata> {
        let line = self.door.line(context.session.read().secure_channel_id());
        // No revocation could end a connection that has gone round the door. Unwinding makes the library end it now.
        let line = line.unwrap_or_else(|| std::panic::resume_unwind(Box::new("it has no line")));
        lock(&line.tokens).insert(context.token.0.clone());
        Vec::new()
    }

    fn owns_node(&self, _: &NodeId) -> bool {
        false
    }

    fn name(&self) -> &str {
        "logins"
    }

    async fn init(&self, _: &mut DefaultTypeTree, _: ServerContext) {}
}
