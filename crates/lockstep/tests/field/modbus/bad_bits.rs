//! One bad bit in the gateway's memory. `MODBUS_FLIPS` asks for more than CI makes.

use super::*;
use rand::prelude::*;
use std::os::unix::fs::FileExt;

const MODEL: &str = "type Aspect = enum { Red, Green };
node main(track: bool^8) returns (aspect: Aspect^4; speed: int; is_blocked: bool);
let aspect = [Red, Green, Red, Green]; speed = 40;
is_blocked = track[0] and track[2] and track[4] and track[6]; tel";
const SPEED: Place = Table::Holding.at(0x1357).of_unit(2);
/// No other word of the gateway is likely to be the code for Red.
const RED_CODE: u64 = 0x5a3c_96e1_7b24_d80f;
const BOARD: Place = Table::Holding.at(0x2468).of_unit(3);

struct Bench {
    site: Sandbox,
    device: Device,
    address: SocketAddr,
    _run: Background,
}

impl Bench {
    /// Every other track is occupied, and `is_blocked` says so.
    fn new() -> Self {
        let (variables, safe) =
            ("track aspect speed is_blocked", "track,true\naspect,Red\nspeed,0");
        let (device, address) = device(Limits { units: vec![1, 2, 3], ..Limits::default() });
        let mut map = format!(
            "device,signal,table,address,unit,on,type,order,codes,scan_ms
{address},speed,holding,{},2,,u16,,,1
{address},aspect[0],holding,{},3,,u64,ABCD,Red={RED_CODE:#x} Green={:#x}",
            SPEED.address,
            BOARD.address,
            RED_CODE ^ 1
        );
        for n in 0..8 {
            let (aspect, head) = (["Red", "Green"][n % 2], n / 2);
            map += &format!("\n{address},track[{n}],discrete,{n},1");
            map += &format!("\n{address},aspect[{head}],coil,{n},1,{aspect}");
        }
        let (site, run) = hut(MODEL, variables, safe, "--field track --max-age-ms 2000", &map);
        device.set(Table::Discrete.at(0), &[1, 0].repeat(4));
        Self { site, device, address, _run: run }
    }

    fn start(&self) -> (Background, Memory) {
        self.device.set(SPEED, &[0]);
        let gateway = self.site.spawn("modbus --dir run");
        await_words(&self.device, SPEED, &[40]);
        let memory = Memory::of(gateway.pid());
        (gateway, memory)
    }

    /// The writes since the last call that give any place another value than its true or its safe one.
    fn wrong_writes(&self) -> Vec<Access> {
        let is_right = |write: &Access| match (write.first, &write.words[..]) {
            (SPEED, [0 | 40]) | (BOARD, [0x5a3c, 0x96e1, 0x7b24, 0xd80f]) => true,
            (Place { unit: 1, table: Table::Coil, address }, words) => {
                let mut heads = (address..).step_by(2).zip(words.chunks(2));
                heads.all(|it| matches!(it, (0 | 2 | 4 | 6, [1, 0]) | (2 | 6, [0, 1])))
            }
            _ => false,
        };
        take_writes(&self.device).into_iter().filter(|it| !is_right(it)).collect()
    }
}

/// The heap of a child process.
struct Memory {
    file: std::fs::File,
    start: u64,
    words: Vec<u64>,
}

impl Memory {
    fn of(pid: u32) -> Self {
        let maps = std::fs::read_to_string(format!("/proc/{pid}/maps")).unwrap();
        let mut bounds = maps.lines().find(|it| it.ends_with("[heap]")).unwrap().split(['-', ' ']);
        let [start, end] =
            [(); 2].map(|()| u64::from_str_radix(bounds.next().unwrap(), 16).unwrap());
        let file = std::fs::File::options().read(true).write(true).open(format!("/proc/{pid}/mem"));
        let (file, mut bytes) = (file.unwrap(), vec![0; (end - start) as usize]);
        file.read_exact_at(&mut bytes, start).unwrap();
        Self {
            file,
            start,
            words: bytes.as_chunks().0.iter().map(|&it| u64::from_ne_bytes(it)).collect(),
        }
    }

    /// Gives what mends the bit, unless its byte has been written since. None if the process has ended.
    fn flip(&self, word: usize, bit: u64) -> Option<impl FnOnce()> {
        let (at, mut byte) = (self.start + 8 * word as u64 + bit / 8, [0]);
        self.file.read_exact_at(&mut byte, at).ok()?;
        let (good, bad) = (byte, [byte[0] ^ 1 << (bit % 8)]);
        self.file.write_all_at(&bad, at).ok()?;
        Some(move || {
            if self.file.read_exact_at(&mut byte, at).is_ok() && byte == bad {
                let _ = self.file.write_all_at(&good, at);
            }
        })
    }
}

#[test]
fn a_bad_bit_that_turns_the_code_for_red_into_that_for_green_ends_the_gateway_unwritten() {
    let (bench, mut ended) = (Bench::new(), 0);
    for copy in 0.. {
        let (mut gateway, memory) = bench.start();
        let mut copies = (0..memory.words.len()).filter(|&it| memory.words[it] == RED_CODE);
        let Some(word) = copies.nth(copy) else { break };
        assert!(memory.flip(word, 0).is_some());
        // A copy in freed memory has no effect.
        let mut boards = 0;
        let has_ended = eventually("it ends, or goes on writing", || {
            bench.device.set(BOARD, &[0]);
            std::thread::sleep(ms(50));
            boards += u32::from(bench.device.get(BOARD, 1) != [0]);
            gateway.child.try_wait().unwrap().map(|_| true).or((boards > 3).then_some(false))
        });
        assert_eq!(bench.wrong_writes(), []);
        if has_ended {
            gateway.expect(1, "two channels differ about holding 9320 of unit 3");
            assert_eq!(bench.device.get(RED, 8), [1, 0].repeat(4));
            ended += 1;
        }
    }
    assert!(ended > 0);
    crate::bad_bits::await_driver_named(&bench.site);
}

#[test]
fn random_bad_bits_light_no_wrong_lamp() {
    assert_no_wrong_write_through_random_flips();
}

#[test]
fn random_bad_bits_clear_no_track() {
    let bench = assert_no_wrong_write_through_random_flips();
    let ticks = bench.site.ok("export --dir run is_blocked");
    assert!(ticks.contains("true") && !ticks.contains("false"), "an occupied track read clear");
}

fn assert_no_wrong_write_through_random_flips() -> Bench {
    let wanted = std::env::var("MODBUS_FLIPS").map_or(1_000, |it| it.parse().unwrap());
    let (bench, mut random) = (Bench::new(), SmallRng::seed_from_u64(0));
    let (mut flips, mut gateways) = (0, 0);
    // A damaged name or address would send the gateway to some other server.
    let (name, port) = (bench.address.to_string(), bench.address.port().to_ne_bytes());
    while flips < wanted {
        let (_gateway, memory) = bench.start();
        let is_address = |word: usize| {
            let near = &memory.words[word.saturating_sub(2)..memory.words.len().min(word + 3)];
            let bytes = Vec::from_iter(near.iter().flat_map(|it| it.to_ne_bytes()));
            let points_to_name = |&at: &u64| {
                let mut there = vec![0; name.len()];
                memory.file.read_exact_at(&mut there, at).is_ok() && there == name.as_bytes()
            };
            near.iter().any(points_to_name)
                || [name.as_bytes(), &port]
                    .iter()
                    .any(|it| bytes.windows(it.len()).any(|at| at == *it))
        };
        let is_used = |&word: &usize| memory.words[word - 1..=word + 1] != [0; 3];
        let words = (1..memory.words.len() - 1).filter(is_used).filter(|&it| !is_address(it));
        let words = Vec::from_iter(words);
        for _ in 0..200 {
            // Most values are small, so the lowest bits are the likeliest to give another valid one.
            let bit = if random.random() { 0 } else { random.random_range(0..64) };
            let Some(mend) = memory.flip(*words.choose(&mut random).unwrap(), bit) else { break };
            flips += 1;
            // Most last a few cycles. Hundreds that piled up could damage both channels alike.
            std::thread::sleep(ms(6));
            if flips % 20 != 0 {
                mend();
            }
        }
        std::thread::sleep(ms(30));
        gateways += 1;
        assert_eq!(bench.wrong_writes(), [], "after {flips} flips");
    }
    println!("{flips} flips in {gateways} gateways");
    bench
}
