//! Transactions with an anchor. Votes only order them. They commit once a majority of the anchor accepts the outcome.

use crate::config::{Config, Mutation::*};
use crate::require;
use crate::state::*;

/// The ballot in which the coordinator proposes the outcome. Recoveries use higher ones.
pub const OUTCOME_BALLOT: u8 = 1;

impl State {
    /// The coordinator `node` has the quorum that would commit a transaction without an anchor.
    pub fn order_txn(&mut self, config: &Config, node: usize, txn: usize, decision: Decision) -> Option<()> {
        let index = self.find_open_proposal(txn)?;
        require!(self.nodes[node].orders[txn].is_none());
        self.learn_order(config, node, txn, decision);
        let Message { tokens, epoch, .. } = self.messages[index];
        let id = MessageId::Commit { txn: txn as u8, sender: node as u8 };
        self.send_message(Message { decision, ..Message::new(id, node, tokens, epoch) });
        Some(())
    }

    pub fn learn_order(&mut self, config: &Config, node: usize, txn: usize, decision: Decision) {
        self.nodes[node].orders[txn] = Some(decision);
        self.witness_commit(config, node, txn, decision.timestamp);
    }

    pub fn propose_outcome(&mut self, txn: usize, decision: Decision, outcome: Outcome) -> Option<()> {
        self.find_open_proposal(txn)?;
        require!(self.proposed_outcomes[txn].is_none());
        self.proposed_outcomes[txn] = Some((decision, outcome));
        let Txn { coordinator, anchor, epoch, .. } = self.txns[txn];
        let id = MessageId::Accept { txn: txn as u8, ballot: OUTCOME_BALLOT };
        self.send_message(Message { decision, ..Message::new(id, coordinator.into(), anchor, epoch) });
        Some(())
    }

    /// The coordinator invalidates its transaction. With an anchor, it asks no replica.
    pub fn withdraw_txn(&mut self, config: &Config, txn: usize) -> Option<()> {
        let index = self.find_open_proposal(txn)?;
        if self.txns[txn].anchor == 0 {
            return self.abandon_txn(index, txn);
        }
        require!(self.proposed_outcomes[txn].is_none() || config.has_mutation(AnchorWithdrawAfterOutcome));
        self.messages[index].close_round();
        self.decide_txn(config, self.txns[txn].coordinator.into(), txn, Decision::default());
        Some(())
    }

    /// A restart or a withdrawal closes the proposal.
    pub fn find_open_proposal(&self, txn: usize) -> Option<usize> {
        self.find_message(MessageId::PreAccept { txn: txn as u8 }).filter(|&index| self.messages[index].is_open)
    }
}
