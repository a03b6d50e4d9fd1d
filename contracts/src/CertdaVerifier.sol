// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { Certificate, ICertdaVerifier, SubjectKind } from "./ICertdaVerifier.sol";
import { Amendment, Amendments } from "./libraries/Amendments.sol";
import { Blake3 } from "./libraries/Blake3.sol";
import { Bls12381 } from "./libraries/Bls12381.sol";
import { CertificateFiles } from "./libraries/CertificateFiles.sol";
import { Committee, Committees } from "./libraries/Committees.sol";
import { RangeOpenings } from "./libraries/RangeOpenings.sol";

/// @notice The verifier of one network, for all of its apps. It has no owner. The deployer chooses
/// the first committee, so compare `networkId`, `getEpoch` and `getVoteKeys` with the network file.
contract CertdaVerifier is ICertdaVerifier {
    using Committees for Committee;

    struct Epoch {
        Committee committee;
        bytes32 amendmentHash;
        uint64 retentionMs;
    }

    bytes32 public immutable networkId;
    uint256 public immutable validatorCount;
    /// @notice The epoch of the deployment. Certificates of earlier epochs are refused.
    uint64 public immutable firstEpoch;
    /// @inheritdoc ICertdaVerifier
    uint32 public immutable gracePeriodSeconds;

    /// @inheritdoc ICertdaVerifier
    uint64 public latestEpoch;
    mapping(uint64 epoch => Epoch record) private epochs;

    error InvalidValidatorCount(uint256 validatorCount);

    /// @param keyTables The vote keys of `epoch`, as `Committees` describes them.
    constructor(
        bytes32 networkId_,
        uint256 validatorCount_,
        uint32 gracePeriodSeconds_,
        uint16 epoch,
        bytes32 amendmentHash,
        uint64 retentionMs,
        address[] memory keyTables
    ) {
        require(
            validatorCount_ >= 4 && validatorCount_ <= 1024,
            InvalidValidatorCount(validatorCount_)
        );
        networkId = networkId_;
        validatorCount = validatorCount_;
        gracePeriodSeconds = gracePeriodSeconds_;
        firstEpoch = epoch;
        Committee memory committee = Committees.createCommittee(validatorCount_, keyTables);
        startEpoch(epoch, Epoch(committee, amendmentHash, retentionMs));
    }

    /// @inheritdoc ICertdaVerifier
    function submitAmendment(
        bytes calldata encoded,
        bytes calldata signatureY,
        bytes calldata voteKeys
    ) external {
        Blake3.reserveScratch();
        applyAmendment(encoded, signatureY, voteKeys, encoded[:0]);
    }

    /// @inheritdoc ICertdaVerifier
    function submitPrunedAmendment(
        bytes calldata encoded,
        bytes calldata signatureY,
        bytes calldata voteKeys,
        bytes calldata chainingValues
    ) external {
        Blake3.reserveScratch();
        applyAmendment(encoded, signatureY, voteKeys, chainingValues);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyCertificate(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate) {
        Blake3.reserveScratch();
        uint8 fileKind = CertificateFiles.CERTIFICATE_KIND;
        require(verifyFile(certificate, file, fileKind, signatureY).length == 0, Malformed());
    }

    /// @inheritdoc ICertdaVerifier
    function verifyAncestors(
        bytes32 previousHeaderHash,
        bytes calldata headers
    ) external pure returns (uint64 sequence, bytes32 blobId) {
        Blake3.reserveScratch();
        Certificate memory header;
        header.previousHeaderHash = previousHeaderHash;
        do {
            headers = CertificateFiles.readPredecessor(headers, header);
        } while (headers.length > 0);
        return (header.sequence, header.blobId);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyRangeProof(
        bytes calldata file,
        bytes calldata signatureY
    ) external view returns (Certificate memory certificate, uint256 offset, bytes calldata data) {
        Blake3.reserveScratch();
        uint8 fileKind = CertificateFiles.RANGE_PROOF_KIND;
        bytes calldata opening = verifyFile(certificate, file, fileKind, signatureY);
        require(certificate.kind != SubjectKind.InvalidEncoding, WrongSubject(certificate.kind));
        (offset, data) = RangeOpenings.verifyOpening(validatorCount, certificate.blobId, opening);
    }

    /// @inheritdoc ICertdaVerifier
    function verifyOpening(
        bytes32 blobId,
        bytes calldata opening
    ) external view returns (uint256 offset, bytes calldata data) {
        Blake3.reserveScratch();
        return RangeOpenings.verifyOpening(validatorCount, blobId, opening);
    }

    /// @inheritdoc ICertdaVerifier
    function getEpoch(uint64 epoch) external view returns (bytes32, uint64, uint64) {
        uint64 expiresAt = getCommittee(epoch).expiresAt;
        return (epochs[epoch].amendmentHash, epochs[epoch].retentionMs, expiresAt);
    }

    /// @notice Returns the keys in the form that `certda calldata committee` prints.
    function getVoteKeys(uint64 epoch) external view returns (bytes memory) {
        return getCommittee(epoch).readKeys(validatorCount);
    }

    function applyAmendment(
        bytes calldata encoded,
        bytes calldata signatureY,
        bytes calldata voteKeys,
        bytes memory chainingValues
    ) private {
        Amendment memory amendment = Amendments.readAmendment(
            encoded,
            chainingValues,
            validatorCount
        );
        Epoch storage previous = epochs[latestEpoch];
        require(amendment.epoch == latestEpoch + 1, WrongEpoch(latestEpoch));
        require(amendment.previousHash == previous.amendmentHash, WrongPreviousHash());
        Epoch memory next;
        next.amendmentHash = verifyCommit(encoded, amendment, signatureY);
        next.retentionMs = amendment.retentionMs;
        uint256[] memory seats = Amendments.readSeats(encoded, amendment, validatorCount, voteKeys);
        next.committee = previous.committee.replaceKeys(validatorCount, seats, voteKeys);
        // Retired keys can sign any timestamp, so only this chain's clock limits them.
        previous.committee.expiresAt = uint64(block.timestamp) + gracePeriodSeconds;
        startEpoch(amendment.epoch, next);
    }

    function startEpoch(uint64 epoch, Epoch memory record) private {
        epochs[epoch] = record;
        latestEpoch = epoch;
        emit EpochStarted(epoch, record.amendmentHash);
    }

    /// Verifies that the latest committee has signed `amendment`, and returns its hash.
    function verifyCommit(
        bytes calldata encoded,
        Amendment memory amendment,
        bytes calldata signatureY
    ) private view returns (bytes32 hash) {
        bytes memory message;
        bytes calldata votes;
        (hash, message, votes) = Amendments.readCommit(encoded, amendment, networkId);
        verifyVotes(latestEpoch, message, votes, signatureY);
    }

    /// Fills `certificate` from `file`, verifies it, and returns what follows it in `file`.
    function verifyFile(
        Certificate memory certificate,
        bytes calldata file,
        uint8 fileKind,
        bytes calldata signatureY
    ) private view returns (bytes calldata rest) {
        uint8 version;
        (version, rest) = CertificateFiles.openFile(file, networkId, fileKind);
        bytes calldata votes;
        (votes, rest) = CertificateFiles.readCertificate(rest, certificate);
        require(version == (certificate.epoch == 0 ? 1 : 2), Malformed());
        bytes memory message = CertificateFiles.encodeVoteMessage(certificate, networkId);
        verifyVotes(certificate.epoch, message, votes, signatureY);
    }

    /// Has the one rule for which epochs are accepted.
    function verifyVotes(
        uint64 epoch,
        bytes memory message,
        bytes calldata votes,
        bytes calldata signatureY
    ) private view {
        Committee memory committee = getCommittee(epoch);
        require(block.timestamp < committee.expiresAt, ExpiredEpoch(epoch));
        (bytes calldata signers, bytes calldata signature) = CertificateFiles.splitVotes(votes);
        bytes memory key = committee.aggregateKeys(validatorCount, signers);
        Bls12381.verifySignature(message, key, signature, signatureY);
    }

    function getCommittee(uint64 epoch) private view returns (Committee memory committee) {
        committee = epochs[epoch].committee;
        require(committee.record != address(0), UnknownEpoch(epoch));
    }
}
