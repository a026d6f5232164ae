//! The next step for each kind of cause and alarm. `docs/reference/status.md` has them at more length.

pub fn of(kind: &str) -> Option<&'static str> {
    Some(match kind {
        "down" => "Start it with lockstep restart.",
        "paused" => "Resume it with kill -CONT, or use lockstep restart.",
        "hung" => "Use lockstep restart, and look at the host's load.",
        "mute" => "Look at its host's load. If it stays mute, its host starts it again.",
        "cut_off" => "Heal it if an order cut it off, or else mend the network.",
        "link_down" => "Mend the network between the two hosts.",
        "host_silent" => "Start the host. If its machine is lost, use lockstep replace.",
        "supervisor_silent" => {
            "Ask again, since it may only be slow. Then look at its lockstep host process and the network to it."
        }
        "no_address" => "Mend the first host's name service, or give it a route to that address.",
        "no_quorum" => "Bring back one of the zone's recorders, and look at their disks.",
        "starting" => "Wait. If this lasts, lockstep status says what it waits for.",
        "catching_up" => "Wait until it has replayed its log.",
        "changing" => "Wait. The hold lapses 5 s after lockstep change has ended.",
        "no_input" => "Restart the feeder.",
        "input_behind" => "Wait, or give that input a driver of its own.",
        "link_fallen" => {
            "Look at the output's stream and area, and then at the network between the two hosts."
        }
        "no_reading" | "substituted" => "Start the driver, and check its device.",
        "standby_lost" => "Mend the standby before its leader fails too.",
        "standby_down" => {
            "Restart that standby with lockstep restart, before its leader fails too."
        }
        "node_lost" => {
            "Its host answers, so mend that node itself, as its fault says, before a second fails."
        }
        "undelivered" | "no_snapshot" | "deadlock" => {
            "If this outlasts all faults, keep the output of lockstep why --json, and restart the nodes."
        }
        "old_log" => "Put a newer disk back in its zone.",
        "shadow_differs" | "values_differ" | "wrong_value" => {
            "Suspect the hardware, and run lockstep verify."
        }
        "slow_controller" => "Place less work on it, and look at its clock.",
        "busy_host" => "Place fewer controllers there, or give it more cores.",
        "late_host" => "Look at the load of its processors, its hypervisor and its network.",
        "slow_disk" => "Move the recorders to quicker disks.",
        "slow_link" => "Mend the network, or plan again with --network-ms.",
        "slow" => "Keep the output of lockstep status --json and lockstep plan --json.",
        "stream_stopped" => "Mend the cause, and use lockstep change.",
        "broken_assert" => {
            "Find which inputs broke it. The proofs do not cover the run from there."
        }
        "broken_property" => {
            "Treat its outputs as unsafe, and examine its first tick with lockstep replay."
        }
        "faulty_host" => "Test or replace the machine, and then clear it as the runbook says.",
        "software_fault" => {
            "Keep the model and the output of lockstep events, and report a bug in lockstep."
        }
        "unchecked" => "Mend the cause. Until then, wrong values may go unnoticed.",
        "keep_exceeded" => {
            "Get the slowest stream or input moving, or give the recorders more room."
        }
        "history_damaged" => {
            "Keep the zone's other recorders running, so that it can copy the file."
        }
        "redundancy_lost" => {
            "Mend or replace the host before a second fails, or let lockstep repair use a spare."
        }
        "unwritten" => {
            "Its lamps are left to its watchdog. Check the device, its cable and its gateway."
        }
        "abandoned_area" => {
            "Stop any old machines of that area. Then `change` that area and this one."
        }
        "unread_alarms" => "Wait, or bring back a host with one of that zone's recorders.",
        "low_disk" => "Free space on that disk, or keep less history with --keep.",
        _ => return None,
    })
}
