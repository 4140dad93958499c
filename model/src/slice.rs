//! Sliced transactions. A replica has a separate state for each of their tokens, so the model has one transaction for each: an even
//! one on the anchor, and the next on the other token. Their timestamps are adjacent. The anchor's outcome includes or omits that part.

use crate::config::{Config, Mutation::*};
use crate::require;
use crate::state::*;

impl Txn {
    pub fn is_sliced(&self) -> bool {
        self.anchor != 0 && self.tokens.count_ones() == 1
    }

    /// True for the state of a sliced transaction on the token that is not its anchor.
    pub fn is_part(&self) -> bool {
        self.is_sliced() && self.anchor != self.tokens
    }
}

impl State {
    pub fn propose_sliced_txn(
        &mut self,
        config: &Config,
        txn: usize,
        node: usize,
        anchor: TokenSet,
        member_tokens: TokenSet,
        clock: u8,
    ) -> Option<()> {
        let mut first_attempt = self.clone();
        first_attempt.propose_txn(config, txn, node, 0b11, member_tokens, clock)?;
        require!(!has_bit(self.proposed, txn + 1));
        let clock = get_microseconds(first_attempt.txns[txn].t0);
        for (index, tokens) in [(txn, anchor), (txn + 1, 0b11 ^ anchor)] {
            self.propose_txn(config, index, node, tokens, member_tokens, clock)?;
            self.txns[index].anchor = anchor;
        }
        Some(())
    }

    /// The slow path proposes one time on both tokens, which is at least `vote`.
    pub fn choose_sliced_timestamp(&self, txn: usize, vote: Timestamp) -> Timestamp {
        let other_votes = self.find_message(MessageId::PreAccept { txn: txn as u8 ^ 1 }).into_iter();
        let other_votes = other_votes.flat_map(|index| self.messages[index].replies.into_iter().flatten());
        create_timestamp(get_microseconds(other_votes.map(|reply| reply.timestamp).fold(vote, Timestamp::max)), txn)
    }

    /// The coordinator adds `part` to the outcome that it proposes at `timestamp`, unless it has omitted it or lacks its order or rows.
    pub fn include_part(&mut self, config: &Config, part: usize, timestamp: Timestamp, sources: [u8; 2]) -> Option<()> {
        let Txn { tokens, coordinator, .. } = self.txns[part];
        require!(self.find_open_proposal(part).is_some() || config.has_mutation(SliceIncludesOmittedToken));
        let decision = self.nodes[coordinator as usize].orders[part].filter(|it| it.timestamp == timestamp + 1)?;
        let token = iterate_bits(tokens).next()?;
        let mut outcome = Outcome::default();
        let use_attached_rows = sources[0] % 2 == 0 && !config.has_mutation(SliceIncludesOmittedToken);
        outcome[token] = match use_attached_rows {
            true => self.get_attached_rows(config, part, coordinator.into(), sources[token].into(), token)?,
            false => self.read_rows(config, part, decision, sources[token].into(), token)?,
        };
        self.proposed_outcomes[part] = Some((decision, outcome));
        Some(())
    }

    /// The decision of the anchor's transaction `txn` is also that of its part, so any other decision there violates agreement.
    pub fn check_part_decision(&mut self, config: &Config, txn: usize, is_committed: bool) {
        match self.proposed_outcomes[txn + 1].filter(|_| is_committed) {
            Some((decision, outcome)) => {
                self.check_decision(config, txn + 1, decision);
                self.check_execution(txn + 1, decision, outcome);
            }
            None => self.check_decision(config, txn + 1, Decision::default()),
        }
    }

    /// `peer` tells the replicas of `part` its decision, or tells `node` that the anchor has finished the transaction.
    pub fn query_anchor(&mut self, config: &Config, part: usize, node: usize, peer: usize) -> Option<()> {
        require!(has_bit(self.proposed, part) && self.txns[part].is_part());
        let Txn { tokens, anchor, epoch, .. } = self.txns[part];
        let (txn, anchor_token) = (part - 1, iterate_bits(anchor).next()?);
        let memory = &self.nodes[peer].memory;
        let is_replica = config.is_holder(peer, anchor_token) && !self.has_dropped(peer, anchor_token);
        let store = self.get_store(peer, anchor_token);
        let has_outcome = memory.outcomes[txn].is_some()
            || (config.has_mutation(SlicePartBeforeDecision) && store.records[txn].accepted > Some((1, INVALID)));
        let is_finished = self.answers_no_record(config, peer, anchor_token, txn)
            || (store.records[txn].is_applied && self.is_part_stored(config, part));
        if is_replica && is_finished {
            self.nodes[node].no_record_tokens[part] |= anchor;
            if config.has_mutation(SliceFinishedMeansOmitted) {
                self.decide_txn(config, node, part, Decision::default());
            }
        } else if let Some((decision, outcome)) = self.proposed_outcomes[part].filter(|_| has_outcome) {
            let id = MessageId::Apply { txn: part as u8, sender: peer as u8 };
            self.send_message(Message { decision, outcome, ..Message::new(id, peer, tokens, epoch) });
        } else {
            require!(has_outcome || memory.decisions[txn].is_some_and(|it| it.timestamp == INVALID));
            self.decide_txn(config, peer, part, Decision::default());
        }
        Some(())
    }

    /// True if the outcome omits `part`, or a majority of its token has synced it. The anchor keeps the outcome until then.
    pub fn is_part_stored(&self, config: &Config, part: usize) -> bool {
        let Txn { tokens, epoch, .. } = self.txns[part];
        let holders = filter_bits((1 << self.nodes.len()) - 1, |node| self.has_durable_outcome(node, part));
        self.proposed_outcomes[part].is_none()
            || iterate_bits(tokens).all(|token| config.has_quorum(epoch, token, holders))
            || config.has_mutation(SliceNoRetention)
    }
}
