//! What the library asks of the railway's nodes, beyond what it finds in the address space.

use crate::{commands::Commands, space};
use async_trait::async_trait;
use futures_util::future::join_all;
use opcua::server::address_space::{AddressSpace, add_namespaces};
use opcua::server::diagnostics::NamespaceMetadata;
use opcua::server::node_manager::memory::{InMemoryNodeManagerBuilder, InMemoryNodeManagerImpl};
use opcua::server::node_manager::{ParsedReadValueId, RequestContext, ServerContext, WriteNode};
use opcua::server::{CreateMonitoredItem, ServerBuilder};
use opcua::sync::RwLock;
use opcua::types::{DataValue, StatusCode, TimestampsToReturn};

pub const URI: &str = "urn:lockstep:railway";
/// The library rounds this to none, and takes no zero. With any other it would skip changes, and alter their times.
const NO_SAMPLING_MS: f64 = 1e-6;

pub struct Manager(Commands);

pub fn add(builder: ServerBuilder, commands: Commands) -> ServerBuilder {
    let build = |context: ServerContext, nodes: &mut AddressSpace| {
        assert_eq!(add_namespaces(&context, nodes, &[URI]), [space::NAMESPACE]);
        Manager(commands)
    };
    builder.with_node_manager(InMemoryNodeManagerBuilder::new(build))
}

#[async_trait]
impl InMemoryNodeManagerImpl for Manager {
    async fn init(&self, _: &mut AddressSpace, _: ServerContext) {}

    fn name(&self) -> &str {
        "railway"
    }

    fn namespaces(&self) -> Vec<NamespaceMetadata> {
        let (namespace_uri, namespace_index) = (URI.into(), space::NAMESPACE);
        vec![NamespaceMetadata { namespace_uri, namespace_index, ..Default::default() }]
    }

    async fn read_values(
        &self,
        context: &RequestContext,
        nodes: &RwLock<AddressSpace>,
        wanted: &[&ParsedReadValueId],
        max_age: f64,
        times: TimestampsToReturn,
    ) -> Vec<DataValue> {
        let (nodes, is_behind) = (nodes.read(), self.0.door.is_behind());
        let read = |id: &&ParsedReadValueId| {
            let mut value = nodes.read(context, id, max_age, times);
            if is_behind && value.status().is_good() && space::is_signal(&id.node_id) {
                value.status = Some(StatusCode::UncertainLastUsableValue);
            }
            value
        };
        wanted.iter().map(read).collect()
    }

    async fn create_value_monitored_items(
        &self,
        context: &RequestContext,
        nodes: &RwLock<AddressSpace>,
        items: &mut [&mut &mut CreateMonitoredItem],
    ) {
        let nodes = nodes.read();
        for item in items {
            let wanted = item.item_to_monitor();
            let status = nodes.validate_node_read(context, wanted).err();
            item.set_initial_value(nodes.read(context, wanted, 0.0, TimestampsToReturn::Both));
            item.set_status(status.unwrap_or(StatusCode::Good));
            item.revise_sampling_interval(NO_SAMPLING_MS);
        }
    }

    async fn write(
        &self,
        context: &RequestContext,
        nodes: &RwLock<AddressSpace>,
        writes: &mut [&mut WriteNode],
    ) -> Result<(), StatusCode> {
        let write = async |write: &mut &mut WriteNode| {
            let is_served = nodes.read().node_exists(&write.value().node_id);
            let outcome = match is_served {
                true => self.0.give(context, write.value()).await,
                false => Err(StatusCode::BadNodeIdUnknown),
            };
            write.set_status(outcome.err().unwrap_or(StatusCode::Good));
        };
        let all = Vec::from_iter(writes.iter_mut().map(write));
        join_all(all).await;
        Ok(())
    }
}
