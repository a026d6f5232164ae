//! How clients may connect, the server's certificate, and its limits.

use crate::door::MAX_CLIENTS;
use anyhow::{Context, Result, anyhow};
use deploy::Cluster;
use opcua::crypto::{CertificateStore, SecurityPolicy, X509Data};
use opcua::server::{ServerBuilder, ServerEndpoint};
use opcua::types::{BuildInfo, MessageSecurityMode};
use std::convert::Infallible;
use std::fs;
use std::path::Path;
use std::time::Duration;

const NAME: &str = "lockstep";
const PRODUCT: &str = "urn:lockstep:opcua";
/// In the bundle. The paths below are in this.
const FOLDER: &str = "opcua";
const CERTIFICATE: &str = "certificate.der";
const KEY: &str = "key.pem";
/// Where the library puts the certificate of each client, before any login.
const CLIENTS: &str = "trusted";
const KEPT: Duration = Duration::from_secs(60);
const POLICIES: [SecurityPolicy; 3] = [
    SecurityPolicy::Basic256Sha256,
    SecurityPolicy::Aes128Sha256RsaOaep,
    SecurityPolicy::Aes256Sha256RsaPss,
];
/// Of nodes in one request, and of monitored items in one subscription.
const MAX_NODES: usize = 100_000;

pub fn configure(cluster: &Cluster, is_public: bool) -> Result<ServerBuilder> {
    let version = env!("CARGO_PKG_VERSION").into();
    let build =
        BuildInfo { product_name: NAME.into(), software_version: version, ..Default::default() };
    let builder = with_limits(ServerBuilder::new().application_name(NAME).product_uri(PRODUCT));
    let builder = builder.build_info(build).discovery_urls(vec!["/".into()]);
    if !is_public {
        // It has no certificate, and the library must find no folder to make.
        let builder = builder.application_uri(PRODUCT).host("127.0.0.1").pki_dir("/dev/null");
        return Ok(builder.add_endpoint("plain", ServerEndpoint::new_none("/", &[])));
    }
    let rights = cluster.network.credentials.grant().and_then(|it| it.rights);
    let addresses = Vec::from_iter(rights.unwrap_or_default().addresses);
    let first = (addresses.first())
        .context("--listen needs a bundle that `lockstep issue` has written with --serve")?;
    let (uri, folder) = (format!("{PRODUCT}:{first}"), cluster.dir.join(FOLDER));
    certify(&folder, &uri, &addresses)
        .with_context(|| format!("cannot use the certificate in {}", folder.display()))?;
    let host = if first.contains(':') { format!("[{first}]") } else { first.clone() };
    let builder = builder.application_uri(uri).host(host).pki_dir(folder);
    // A client's certificate only serves the encryption. Its login says who it is.
    let builder =
        builder.certificate_path(CERTIFICATE).private_key_path(KEY).trust_client_certs(true);
    Ok(POLICIES.into_iter().fold(builder, |builder, policy| {
        let endpoint = ServerEndpoint::new("/", policy, MessageSecurityMode::SignAndEncrypt, &[]);
        // The channel hides the password. A token is too long for the one RSA block that some clients would put it in.
        let password_security_policy = Some(SecurityPolicy::None.to_string());
        builder
            .add_endpoint(policy.to_str(), ServerEndpoint { password_security_policy, ..endpoint })
    }))
}

/// OPC UA needs an RSA key, which no bundle has. The first start makes one, unless the user has put one there.
fn certify(folder: &Path, uri: &str, addresses: &[String]) -> Result<()> {
    let (certificate, key) = (folder.join(CERTIFICATE), folder.join(KEY));
    net::files::create_private_dir(folder)?;
    if !certificate.try_exists()? {
        let names = X509Data::alt_host_names(uri, Some(addresses.into()), false, false, false);
        let data = X509Data {
            key_size: 2_048,
            common_name: NAME.into(),
            organization: NAME.into(),
            organizational_unit: String::new(),
            country: String::new(),
            state: String::new(),
            alt_host_names: names,
            certificate_duration_days: 3_650,
        };
        CertificateStore::create_certificate_and_key(&data, true, &certificate, &key)
            .map_err(|cause| anyhow!(cause))?;
        [&key, &certificate, folder].into_iter().try_for_each(net::files::sync)?;
    }
    CertificateStore::read_pkey(&key).map_err(|cause| anyhow!(cause))?;
    let thumbprint =
        CertificateStore::read_cert(&certificate).map_err(|it| anyhow!(it))?.thumbprint();
    let (path, thumbprint) = (certificate.display(), thumbprint.as_hex_string());
    tracing::info!("clients should trust {path}, whose thumbprint is {thumbprint}");
    Ok(())
}

/// Or strangers could fill the disk.
pub async fn forget_clients(dir: &Path) -> Infallible {
    loop {
        tokio::time::sleep(KEPT).await;
        for file in fs::read_dir(dir.join(FOLDER).join(CLIENTS)).into_iter().flatten().flatten() {
            let _ = fs::remove_file(file.path());
        }
    }
}

fn with_limits(mut builder: ServerBuilder) -> ServerBuilder {
    let limits = builder.limits_mut();
    limits.max_sessions = 2 * MAX_CLIENTS;
    (limits.max_array_length, limits.max_message_size) = (MAX_NODES, 8 << 20);
    limits.max_chunk_count = limits.max_message_size / 8_192;
    let each = &mut limits.subscriptions;
    each.max_subscriptions_per_session = 100;
    each.max_monitored_items_per_sub = MAX_NODES;
    each.max_monitored_item_queue_size = 10_000;
    (each.min_sampling_interval_ms, each.min_publishing_interval_ms) = (0.0, 10.0);
    each.max_queued_notifications = 1_000;
    let request = &mut limits.operational;
    (request.max_nodes_per_read, request.max_monitored_items_per_call) = (MAX_NODES, MAX_NODES);
    request.max_nodes_per_write = crate::commands::MAX_COMMANDS;
    request.max_subscriptions_per_call = 100;
    // The library takes the greater of its own time-out and the request's.
    builder.max_timeout_ms(0).subscription_poll_interval_ms(std::env::var("X_POLL").map_or(2, |it| it.parse().unwrap())) // TRIAL
}
