//! The nodes that clients browse, and the value that each shows.

use crate::{manager::Manager, values};
use client::feed::{Model, Sample};
use client::{Setter, Signal, timeline::Side};
use deploy::alarms::Alarm;
use opcua::nodes::{BaseEventType, Event};
use opcua::server::address_space::{AddressSpace, NodeType, VariableBuilder};
use opcua::server::node_manager::memory::InMemoryNodeManager;
use opcua::server::{ServerHandle, SubscriptionCache};
use opcua::sync::RwLock;
use opcua::types::{
    AttributeId, DataTypeId, DataValue, DateTime, Guid, Identifier, NodeId, ObjectId, ObjectTypeId,
    QualifiedName, StatusCode, VariableTypeId, Variant,
};
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use trace::{Column, Kind};

/// After the standard's and the server's own.
pub const NAMESPACE: u16 = 2;
/// No name of a signal has a colon.
const PULSE: &str = "pulse:";
const WAITING: StatusCode = StatusCode::BadWaitingForInitialData;
const UNIX_EPOCH_MS: i64 = 11_644_473_600_000;

pub struct Space {
    nodes: Arc<RwLock<AddressSpace>>,
    subscriptions: Arc<SubscriptionCache>,
    /// Of all models so far, since a client may still monitor one that has been dropped.
    variables: Vec<Variable>,
    numbers: HashMap<String, usize>,
    unsent: Vec<(usize, DataValue)>,
    /// Of a live value's age.
    pub limit: Duration,
}

struct Variable {
    id: NodeId,
    kind: Kind,
    shown: Shown,
    latest: Option<Sample>,
    /// With its severity.
    alarm: Option<(String, u16)>,
    is_raised: bool,
    /// When its latest value was saved. The library drops a change whose time goes back.
    saved_ms: u64,
    value: DataValue,
}

/// With the bits, unless the quality is bad.
type Shown = (StatusCode, Option<u64>);

fn quality(sample: &Sample, limit: Duration) -> StatusCode {
    match sample.age().is_some_and(|it| it <= limit) {
        false => StatusCode::UncertainLastUsableValue,
        true if sample.is_substitute => StatusCode::UncertainSubstituteValue,
        true => StatusCode::Good,
    }
}

/// OPC UA's go from 1 to 1,000.
fn severity(alarm: &Alarm) -> u16 {
    let rank = Alarm::SEVERITIES.iter().position(|it| *it == alarm.severity);
    rank.map_or(1_000, |it| 300 + 200 * it as u16)
}

fn node(name: impl Into<String>) -> NodeId {
    NodeId::new(NAMESPACE, name.into())
}

pub fn is_signal(id: &NodeId) -> bool {
    matches!(&id.identifier, Identifier::String(name) if !name.as_ref().contains(':'))
}

/// The input that a write to this node names, and whether it asks for a pulse.
pub fn written(id: &NodeId) -> Option<(String, bool)> {
    let Identifier::String(name) = &id.identifier else { return None };
    let pulsed = name.as_ref().strip_prefix(PULSE);
    Some((pulsed.unwrap_or(name.as_ref()).into(), pulsed.is_some()))
}

fn declare(id: &NodeId, name: &str, data_type: DataTypeId) -> VariableBuilder {
    VariableBuilder::new(id, QualifiedName::new(NAMESPACE, name), name).data_type(data_type)
}

fn add_property(nodes: &mut AddressSpace, of: &str, name: &str, value: Variant) {
    let (data_type, rank) = match value {
        Variant::Array(_) => (DataTypeId::String, 1),
        _ => (DataTypeId::UInt16, -1),
    };
    let property = declare(&node(format!("{name}:{of}")), name, data_type).value_rank(rank);
    let property = property.has_type_definition(VariableTypeId::PropertyType);
    property.value(value).property_of(node(of)).insert(nodes);
}

impl Space {
    pub fn new(server: &ServerHandle) -> Self {
        let manager = server.node_managers().get_of_type::<InMemoryNodeManager<Manager>>();
        let nodes = manager.expect("it has been added").address_space().clone();
        let (variables, numbers, unsent, limit) = Default::default();
        Self {
            nodes,
            subscriptions: server.subscriptions().clone(),
            variables,
            numbers,
            unsent,
            limit,
        }
    }

    /// Replaces all nodes. A signal that stays keeps its value and its monitored items. Returns whether any has another type.
    pub fn arrange(&mut self, model: &Model, names: &[String]) -> bool {
        let mut nodes = AddressSpace::new();
        nodes.add_namespace(crate::manager::URI, NAMESPACE);
        let mut folder = |name: &str, parent: &NodeId| {
            let id = node(format!("folder:{name}"));
            nodes.add_folder(&id, QualifiedName::new(NAMESPACE, name), name, parent);
            id
        };
        let railway = folder("Railway", &ObjectId::ObjectsFolder.into());
        let [inputs, outputs, pulses, alarms] =
            ["Inputs", "Outputs", "Pulses", "Alarms"].map(|it| folder(it, &railway));
        let is_served = |it: &Signal| {
            names.is_empty() || names.iter().any(|name| trace::matches(name, &it.column.name))
        };
        let (field, mut is_retyped) = (&model.cluster.settings.field, false);
        let declared: HashMap<_, _> = field.alarms.all().collect();
        self.limit = Duration::from_millis(field.max_age_ms);
        for Signal { column, side } in model.signals().filter(is_served) {
            let (name, number) = (&column.name, self.enter(&column));
            let variable = &mut self.variables[number];
            if variable.kind != column.kind {
                let before = std::mem::replace(&mut variable.kind, column.kind.clone());
                match variable.shown.1.and_then(|bits| before.convert(bits, &column.kind)) {
                    Some(bits) => variable.shown.1 = Some(bits),
                    None => self.show(number, (WAITING, None)),
                }
                is_retyped = true;
            }
            let typed = |id| {
                declare(id, name, values::data_type(&column.kind))
                    .has_type_definition(VariableTypeId::BaseDataVariableType)
            };
            let (id, pulse) = (node(name), node(format!("{PULSE}{name}")));
            let mut own = typed(&id).minimum_sampling_interval(0.0);
            if side == Side::Inputs && Setter::can_set(&model.cluster, name).is_ok() {
                own = own.writable();
                typed(&pulse).writable().organized_by(&pulses).insert(&mut nodes);
            }
            let alarm = declared.get(&**name).map(|it| (it.text.clone(), severity(it)));
            if let Some((text, severity)) = &alarm {
                own = own.description(&**text).organized_by(&alarms);
                add_property(&mut nodes, name, "Severity", (*severity).into());
            }
            self.variables[number].alarm = alarm;
            own.organized_by(if side == Side::Inputs { &inputs } else { &outputs })
                .insert(&mut nodes);
            self.variables[number].store(&mut nodes);
            if let Kind::Enum(names) = &column.kind {
                add_property(&mut nodes, name, "Values", names.to_vec().into());
            }
        }
        *self.nodes.write() = nodes;
        self.flush();
        is_retyped
    }

    pub fn announce_change(&self) {
        let change = event(ObjectTypeId::BaseModelChangeEventType, "The model has been changed.");
        self.raise(&change.set_source_node(ObjectId::Server.into()).set_severity(1));
    }

    fn enter(&mut self, Column { name, kind }: &Column) -> usize {
        *self.numbers.entry(name.clone()).or_insert_with(|| {
            let (id, kind, shown) = (node(name), kind.clone(), (WAITING, None));
            let value = DataValue::new_now_status(Variant::Empty, WAITING);
            let (latest, alarm, is_raised, saved_ms) = Default::default();
            self.variables.push(Variable {
                id,
                kind,
                shown,
                latest,
                alarm,
                is_raised,
                saved_ms,
                value,
            });
            self.variables.len() - 1
        })
    }

    pub fn number(&self, name: &str) -> Option<usize> {
        self.numbers.get(name).copied()
    }

    pub fn withdraw_all(&mut self, status: StatusCode) {
        (0..self.variables.len()).for_each(|number| self.show(number, (status, None)));
        self.flush();
    }

    pub fn take(&mut self, number: usize, kind: &Kind, sample: Sample) {
        let (variable, bits) = (&mut self.variables[number], sample.bits);
        let bits =
            if *kind == variable.kind { Some(bits) } else { kind.convert(bits, &variable.kind) };
        variable.saved_ms = variable.saved_ms.max(sample.saved_ms.unwrap_or(0));
        variable.latest = Some(sample);
        // An earlier model's value may have no place in the present type.
        let status = bits.map_or(WAITING, |_| quality(&sample, self.limit));
        self.show(number, (status, bits));
    }

    /// Marks the values that have grown too old since they came.
    pub fn expire(&mut self) {
        for number in 0..self.variables.len() {
            if let Variable { shown: (_, Some(bits)), latest: Some(sample), .. } =
                self.variables[number]
            {
                self.show(number, (quality(&sample, self.limit), Some(bits)));
            }
        }
    }

    /// Clients see it after the next [`Self::flush`].
    pub fn show(&mut self, number: usize, shown: Shown) {
        let variable = &mut self.variables[number];
        if std::mem::replace(&mut variable.shown, shown) == shown {
            return;
        }
        let saved = DateTime::from((variable.saved_ms as i64 + UNIX_EPOCH_MS) * 10_000);
        let value = DataValue {
            // Without any, the library would answer a read with `Good`.
            value: Some(
                shown.1.map_or(Variant::Empty, |bits| values::variant(&variable.kind, bits)),
            ),
            status: Some(shown.0),
            source_timestamp: (variable.saved_ms > 0).then_some(saved),
            server_timestamp: Some(DateTime::now()),
            ..DataValue::null()
        };
        if value.value == variable.value.value {
            // To an item without a filter, the library reports no change of quality alone.
            let status = Some(WAITING);
            let blank = DataValue { value: None, status, ..value.clone() };
            self.unsent.push((number, blank));
        }
        variable.value = value.clone();
        self.unsent.push((number, value));
        let is_raised = shown.1.map_or(variable.is_raised, |bits| bits != 0);
        if std::mem::replace(&mut variable.is_raised, is_raised) != is_raised
            && let Some((text, severity)) = &variable.alarm
        {
            let text = if is_raised { text } else { &format!("Cleared: {text}") };
            let news = BaseEventType { time: saved, ..event(ObjectTypeId::BaseEventType, text) };
            let name = written(&variable.id).unwrap_or_default().0;
            let news = news.set_source_node(variable.id.clone()).set_source_name(name.into());
            let news = news.set_severity(if is_raised { *severity } else { 1 });
            self.raise(&news);
        }
    }

    pub fn flush(&mut self) {
        let (mut nodes, mut notifier) = (self.nodes.write(), self.subscriptions.data_notifier());
        for (number, value) in self.unsent.drain(..) {
            let variable = &self.variables[number];
            variable.store(&mut nodes);
            notifier.notify(&variable.id, AttributeId::Value, value);
        }
    }

    fn raise(&self, event: &dyn Event) {
        self.subscriptions.notify_events([(event, &ObjectId::Server.into())].into_iter());
    }
}

impl Variable {
    fn store(&self, nodes: &mut AddressSpace) {
        if let Some(NodeType::Variable(node)) = nodes.find_mut(&self.id) {
            node.set_data_value(self.value.clone());
        }
    }
}

fn event(kind: ObjectTypeId, message: &str) -> BaseEventType {
    BaseEventType::new_now(kind, Guid::new().to_bytes().to_vec().into(), message)
}
