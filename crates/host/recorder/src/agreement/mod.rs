//! What two recorders of a zone agree on, which is all that a client may believe.
//!
//! One recorder may compute wrongly, and nothing in its own answer need show that. So every value that a client
//! takes from running recorders passes a [`Ballot`], every count passes [`Counts`], and every volume gets the
//! [`verdicts`] of recorders that did not make it.

mod ballot;
mod counts;

pub use crate::store::Poll;
pub use ballot::Ballot;
pub use counts::{Counts, WITNESSES, shared_end, shared_start};

use crate::api::{self, Batch, Read, Series, Verdict};
use futures_util::stream::{FuturesUnordered, StreamExt};
use net::{Client, Endpoint};
use std::time::Duration;
use tokio::time::timeout;
use volumes::Summary;

pub const BEHIND: &str = "those that answer are behind";
pub const UNFIT: &str = "the answer does not fit the request";
pub const SPLIT: &str = "two give different values, and the third does not say which is right";

/// The path by which this client reaches a route that also serves hosts.
pub fn route(client: &Client, path: &str) -> String {
    [if is_host(client) { api::FOR_HOSTS } else { "" }, path].concat()
}

pub fn is_host(client: &Client) -> bool {
    client.network().credentials.member.is_some()
}

/// How long a recorder gets before the third is asked too, and before it is given up.
#[derive(Clone, Copy)]
pub struct Patience {
    pub hedge: Duration,
    pub limit: Duration,
}

pub struct Agreed {
    /// One for each span. At least one has moved on.
    pub series: Vec<Series>,
    /// The recorders that have answered, the quickest first.
    pub voters: Vec<Endpoint>,
    /// A recorder that has given another value than both of the others.
    pub outvoted: Option<Endpoint>,
}

/// Reads from the first two of a zone's recorders, and from the third if they are not enough. An error is a
/// phrase that says why nothing was agreed.
pub async fn read(
    client: &Client,
    recorders: &[Endpoint],
    request: &Read,
    patience: Patience,
) -> Result<Agreed, String> {
    let body = net::Bytes::from(match is_host(client) {
        true => net::Packed(request).bytes(),
        false => serde_json::to_vec(request).expect("a request serializes"),
    });
    let (path, body) = (&route(client, api::READ), &body);
    let ask = |recorder| async move {
        let bytes = client.post(recorder, path, body.clone(), patience.limit).await;
        let bytes = bytes.map_err(|error| error.to_string())?;
        let batch = match is_host(client) {
            true => net::unpack(&bytes, usize::MAX).ok(),
            false => postcard::from_bytes(&bytes).ok(),
        };
        batch.ok_or_else(|| UNFIT.to_owned())
    };
    read_with(ask, recorders, request, patience.hedge).await
}

async fn read_with<F: Future<Output = Result<Batch, String>>>(
    ask: impl Fn(Endpoint) -> F,
    recorders: &[Endpoint],
    request: &Read,
    hedge: Duration,
) -> Result<Agreed, String> {
    let spans = &request.spans;
    let mut ballots = Vec::from_iter(spans.iter().map(|span| Ballot::new(span.column, span.from)));
    let mut all = Vec::from_iter(spans.iter().map(|span| Series::empty(span.column, span.from)));
    let has_moved = |all: &[Series]| all.iter().zip(spans).any(|(it, span)| it.end() > span.from);
    let (mut open, mut asked) = (FuturesUnordered::new(), 0);
    let (mut voters, mut failure, mut wanted) = (Vec::new(), String::new(), WITNESSES);
    loop {
        while asked < wanted.min(recorders.len()) {
            let (voter, answer) = (asked, ask(recorders[asked]));
            open.push(async move { (voter, answer.await) });
            asked += 1;
        }
        let (voter, answer) = match timeout(hedge, open.next()).await {
            Ok(Some(answer)) => answer,
            Ok(None) => break,
            Err(_) => {
                wanted = recorders.len();
                continue;
            }
        };
        let answer = answer.and_then(|it| fits(request, &it).then_some(it).ok_or(UNFIT.into()));
        let batch = match answer {
            Ok(batch) => batch,
            Err(cause) => {
                (failure, wanted) = (cause, recorders.len());
                continue;
            }
        };
        voters.push(recorders[voter]);
        for ((ballot, known), series) in ballots.iter_mut().zip(&mut all).zip(batch.series) {
            ballot.add(voter, series, 0).into_iter().for_each(|(more, _)| known.extend(more));
        }
        if has_moved(&all) && !ballots.iter().any(Ballot::needs_third) {
            break;
        } else if voters.len() >= WITNESSES {
            wanted = recorders.len();
        }
    }
    let outvoted = ballots.iter().find_map(Ballot::outvoted).map(|voter| recorders[voter]);
    match has_moved(&all) {
        true => Ok(Agreed { series: all, voters, outvoted }),
        false if ballots.iter().any(Ballot::is_split) => Err(SPLIT.into()),
        false if voters.len() >= WITNESSES || failure.is_empty() => Err(BEHIND.into()),
        false => Err(failure),
    }
}

/// Whether a batch has the form of an answer to this request.
fn fits(request: &Read, batch: &Batch) -> bool {
    let mut pairs = request.spans.iter().zip(&batch.series);
    batch.series.len() == request.spans.len()
        && pairs.all(|(span, series)| series.column == span.column && series.first >= span.from)
}

/// The first answer that two recorders give alike, for a question that has only one.
pub async fn same_answer<T: PartialEq>(
    answers: impl Iterator<Item = impl Future<Output = Result<T, String>>>,
) -> Result<T, String> {
    let (mut open, mut heard, mut failure) =
        (FuturesUnordered::from_iter(answers), Vec::new(), String::new());
    while let Some(answer) = open.next().await {
        match answer {
            Ok(answer) if heard.contains(&answer) => return Ok(answer),
            Ok(answer) => heard.push(answer),
            Err(cause) => failure = cause,
        }
    }
    Err(if heard.len() >= WITNESSES { SPLIT.into() } else { failure })
}

/// What these recorders say of a volume that another has made. It leaves out any that does not answer.
pub async fn verdicts(
    client: &Client,
    judges: &[Endpoint],
    summary: &Summary,
    poll: Poll,
    limit: Duration,
) -> Vec<Verdict> {
    let (path, body) = (route(client, api::JUDGE), net::Bytes::from(net::Packed(summary).bytes()));
    let ask = |&judge| client.post(judge, &path, body.clone(), limit);
    let (mut open, mut verdicts) =
        (FuturesUnordered::from_iter(judges.iter().map(ask)), Vec::new());
    while let Some(answer) = open.next().await {
        verdicts
            .extend(answer.ok().and_then(|bytes| serde_json::from_slice::<Verdict>(&bytes).ok()));
        if poll == Poll::UntilOneAgrees && verdicts.iter().any(|it| it.agrees()) {
            break;
        }
    }
    verdicts
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::{Column, Span};

    /// What is agreed, and who is outvoted.
    type Outcome = (Vec<u64>, Option<u32>);

    /// Each recorder gives these values, or is silent for ever.
    fn read(answers: [Option<&[u64]>; 3]) -> Option<Result<Outcome, String>> {
        let (column, recorders) =
            (Column::Input(0), [0, 1, 2].map(|host| Endpoint { host, port: 0 }));
        let request = Read { spans: vec![Span { column, from: 0, to: None }], ..Read::default() };
        let ask = |recorder: Endpoint| async move {
            let Some(values) = answers[recorder.host as usize] else {
                return std::future::pending().await;
            };
            Ok(Batch {
                series: vec![Series { values: values.into(), ..Series::empty(column, 0) }],
                clock: 0,
            })
        };
        let read = read_with(ask, &recorders, &request, Duration::from_millis(1));
        let read =
            net::runtime().unwrap().block_on(async { timeout(Duration::from_secs(1), read).await });
        Some(read.ok()?.map(|mut it| (it.series.remove(0).values, it.outvoted.map(|it| it.host))))
    }

    #[test]
    fn a_read_turns_to_the_third_recorder_if_one_lies_lags_or_is_silent() {
        let (truth, lie) = (Some(&[1, 2, 3][..]), Some(&[1, 9, 3][..]));
        assert_eq!(read([truth, truth, None]), Some(Ok((vec![1, 2, 3], None))));
        assert_eq!(read([None, truth, truth]), Some(Ok((vec![1, 2, 3], None))));
        assert_eq!(read([Some(&[]), truth, truth]), Some(Ok((vec![1, 2, 3], None))));
        assert_eq!(read([lie, truth, truth]), Some(Ok((vec![1, 2, 3], Some(0)))));
        assert_eq!(read([truth, lie, truth]), Some(Ok((vec![1, 2, 3], Some(1)))));
    }

    #[test]
    fn a_whole_answer_counts_only_if_a_second_recorder_gives_it_too() {
        let agreed = |answers: [Result<u8, &str>; 3]| {
            let answers =
                answers.into_iter().map(|it| std::future::ready(it.map_err(String::from)));
            net::runtime().unwrap().block_on(same_answer(answers))
        };
        assert_eq!(agreed([Ok(9), Ok(1), Ok(1)]), Ok(1));
        assert_eq!(agreed([Err("down"), Ok(1), Ok(1)]), Ok(1));
        assert_eq!(agreed([Ok(9), Ok(1), Err("down")]), Err(SPLIT.into()));
    }

    #[test]
    fn a_read_gives_nothing_on_the_word_of_one_recorder() {
        assert_eq!(read([Some(&[9]), None, None]), None);
        assert_eq!(read([Some(&[9]), Some(&[1]), Some(&[])]), Some(Err(SPLIT.into())));
        assert_eq!(read([Some(&[9]), Some(&[]), Some(&[])]), Some(Err(BEHIND.into())));
    }
}
