//! One file per subcommand, each with a clap `Args` and `run(Args) -> anyhow::Result<()>`.
//! The comment on `Args` is the subcommand's help.

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}

// Models.
mod check;
mod generate;
pub mod plan;
mod reference;
mod test;

// Running.
mod chaos;
mod clear;
pub mod console;
mod demo;
mod events;
pub mod node;
mod prune;
mod restart;
mod run;
mod status;
mod stop;
mod switch;
mod why;

// Clients.
mod export;
mod set;
mod verify;
mod watch;

// The field.
mod field;
mod modbus;

// In service.
mod backup;
mod change;
mod model;
mod replay;

// Several hosts.
mod begin;
mod bundle;
mod host;
mod repair;
mod replace;
mod upgrade;

// Operators.
mod issue;
mod operators;
mod revoke;

mod completions;
mod version;

commands! {
    // Models.
    Generate => generate,
    Check => check,
    Reference => reference,
    Test => test,
    Plan => plan,

    // Running.
    Demo => demo,
    Run => run,
    Status => status,
    Why => why,
    Events => events,
    Console => console,
    Restart => restart,
    Switch => switch,
    Clear => clear,
    Stop => stop,
    Prune => prune,
    Chaos => chaos,
    Node => node,

    // Clients.
    Watch => watch,
    Set => set,
    Export => export,
    Verify => verify,

    // The field.
    Field => field,
    Modbus => modbus,

    // In service.
    Change => change,
    Model => model,
    Replay => replay,
    Backup => backup,

    // Several hosts.
    Bundle => bundle,
    Host => host,
    Begin => begin,
    Replace => replace,
    Repair => repair,
    Upgrade => upgrade,

    // Operators.
    Issue => issue,
    Operators => operators,
    Revoke => revoke,

    Completions => completions,
    Version => version,
}
