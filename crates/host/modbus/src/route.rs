//! Whether this host reaches a device directly.
//!
//! The kernel can recall a write only until something has copied it, as a tunnel or a router does. Those that lie beyond
//! this host's own link cannot be seen, so the map must declare the route too.

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::link::{LinkAttribute, LinkInfo, LinkLayerType, LinkMessage};
use netlink_packet_route::route::{RouteAttribute, RouteMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use rustix::net::{self, RecvFlags, SendFlags, SocketFlags, SocketType};
use std::io;
use std::net::{IpAddr, SocketAddr};

/// The kinds of virtual link that pass a packet on at once, and to no other network. A card has no kind.
const PLAIN: [&str; 9] =
    ["bond", "bridge", "dsa", "hsr", "ipvlan", "macvlan", "team", "veth", "vlan"];

/// Why a connection's route does not look direct, unless it does.
pub fn detour(own: SocketAddr, device: SocketAddr) -> Option<String> {
    look(own, device)
        .unwrap_or_else(|cause| Some(format!("its route cannot be looked up ({cause})")))
}

fn look(own: SocketAddr, device: SocketAddr) -> io::Result<Option<String>> {
    let [from, to] = [own, device].map(|it| it.ip().to_canonical());
    let (mut question, mut link) = (RouteMessage::default(), LinkMessage::default());
    let header = &mut question.header;
    (header.address_family, header.destination_prefix_length) = match to {
        IpAddr::V4(_) => (AddressFamily::Inet, 32),
        IpAddr::V6(_) => (AddressFamily::Inet6, 128),
    };
    header.source_prefix_length = header.destination_prefix_length;
    question.attributes =
        vec![RouteAttribute::Destination(to.into()), RouteAttribute::Source(from.into())];
    if let SocketAddr::V6(scoped) = device {
        question.attributes.push(RouteAttribute::Oif(scoped.scope_id()));
    }
    let Message::NewRoute(route) = ask(Message::GetRoute(question))? else { return Err(unread()) };
    for attribute in route.attributes {
        match attribute {
            RouteAttribute::Oif(index) => link.header.index = index,
            RouteAttribute::Gateway(_) | RouteAttribute::Via(_) | RouteAttribute::Encap(_) => {
                return Ok(Some("it is reached through a router".into()));
            }
            _ => {}
        }
    }
    let Message::NewLink(link) = ask(Message::GetLink(link))? else { return Err(unread()) };
    let mut is_plain =
        matches!(link.header.link_layer_type, LinkLayerType::Ether | LinkLayerType::Loopback);
    let mut name = String::new();
    for attribute in link.attributes {
        match attribute {
            LinkAttribute::IfName(found) => name = found,
            LinkAttribute::LinkInfo(infos) => {
                let is_tunnel = |it: &_| matches!(it, LinkInfo::Kind(kind) if !PLAIN.contains(&&*kind.to_string()));
                is_plain &= !infos.iter().any(is_tunnel);
            }
            _ => {}
        }
    }
    Ok((!is_plain)
        .then(|| format!("it is reached through `{name}`, which is no plain Ethernet link")))
}

/// The kernel has answered by the time that the question has been sent.
fn ask(question: Message) -> io::Result<Message> {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST;
    let (mut bytes, mut room) = (Vec::new(), vec![0; 1 << 15]);
    NetlinkMessage::new(header, question.into()).emit(&mut bytes).map_err(io::Error::other)?;
    let socket =
        net::socket_with(net::AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None)?;
    net::send(&socket, &bytes, SendFlags::empty())?;
    let (length, _) = net::recv(&socket, &mut room[..], RecvFlags::DONTWAIT)?;
    let answer = NetlinkMessage::deserialize(&room[..length]);
    match answer.map_err(io::Error::other)?.payload {
        NetlinkPayload::InnerMessage(answer) => Ok(answer),
        NetlinkPayload::Error(error) => Err(error.to_io()),
        _ => Err(unread()),
    }
}

fn unread() -> io::Error {
    io::Error::other("the kernel's answer has an unknown form")
}
