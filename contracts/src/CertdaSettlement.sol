// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { Certificate, ICertdaVerifier, SubjectKind } from "./ICertdaVerifier.sol";

/// @notice Settles the state roots of one app. Anyone may submit a certified state. It becomes
/// final after the challenge period, unless its block or an earlier one that is not yet settled is
/// shown to be an invalid encoding. Validators do not execute blocks, so a final state root is the
/// app's only one at its sequence, and not necessarily a correct one.
contract CertdaSettlement {
    struct SubmittedState {
        bytes32 stateRoot;
        bytes32 blobId;
        /// In seconds since the Unix epoch. Zero if the state has not been submitted.
        uint64 challengeDeadline;
        bool isFinalized;
    }

    struct Ancestor {
        uint64 sequence;
        bytes32 blobId;
    }

    uint64 private constant NO_SEQUENCE = type(uint64).max;
    uint256 private constant HEADER_BYTES = 137;

    ICertdaVerifier public immutable verifier;
    bytes32 public immutable appId;
    uint32 public immutable challengePeriodSeconds;
    /// The network's retention at the deployment. Zero if unlimited.
    uint64 private immutable initialRetentionMs;

    mapping(uint64 sequence => SubmittedState state) public states;
    /// @notice Set by `recordInvalidEncoding`.
    mapping(bytes32 blobId => bool isInvalid) public isInvalidBlob;
    /// By the Keccak-256 hash of a descendant's header. Set by `recordInvalidAncestor`.
    mapping(bytes32 descendantKey => Ancestor ancestor) private invalidAncestors;
    /// @notice One more than the highest finalized sequence. No lower sequence can be challenged.
    uint64 public finalizedEndSequence;
    /// @notice No state from this sequence on is ever finalized. 2^64 - 1 before any challenge.
    uint64 public firstInvalidSequence = NO_SEQUENCE;

    /// @notice The app may have hidden `certificate` from the validators, so auditors relay it.
    event StateSubmitted(
        uint64 indexed sequence,
        bytes32 stateRoot,
        uint64 challengeDeadline,
        bytes certificate
    );
    event StateChallenged(uint64 indexed sequence, bytes32 blobId);
    event StateFinalized(uint64 indexed sequence, bytes32 stateRoot);

    error ZeroChallengePeriod();
    error ChallengePeriodExceedsRetention(uint64 retentionMs);
    error ChallengePeriodExceedsGracePeriod(uint32 gracePeriodSeconds);
    error BlockExpiresTooEarly(uint256 expiryMs);
    error EpochExpiresTooEarly(uint64 expiresAt);
    error OldEpoch(uint64 epoch);
    error BlockIsInvalidEncoding(bytes32 blobId);
    error WrongSubject(SubjectKind kind);
    error WrongApp(bytes32 appId);
    error WrongBlob(bytes32 expected, bytes32 actual);
    error AlreadySubmitted(uint64 sequence);
    error NotSubmitted(uint64 sequence);
    error AlreadyFinalized(uint64 sequence);
    error NotFinalized(uint64 sequence);
    error ChallengePeriodRunning(uint64 challengeDeadline);
    error ChallengeTooLate(uint64 finalizedEndSequence);
    error ChainHasInvalidEncoding(uint64 firstInvalidSequence);

    constructor(ICertdaVerifier verifier_, bytes32 appId_, uint32 challengePeriodSeconds_) {
        require(challengePeriodSeconds_ > 0, ZeroChallengePeriod());
        uint32 gracePeriodSeconds = verifier_.gracePeriodSeconds();
        require(
            challengePeriodSeconds_ <= gracePeriodSeconds,
            ChallengePeriodExceedsGracePeriod(gracePeriodSeconds)
        );
        (, uint64 retentionMs, ) = verifier_.getEpoch(verifier_.latestEpoch());
        require(
            retentionMs == 0 || 1000 * uint64(challengePeriodSeconds_) < retentionMs,
            ChallengePeriodExceedsRetention(retentionMs)
        );
        verifier = verifier_;
        appId = appId_;
        challengePeriodSeconds = challengePeriodSeconds_;
        initialRetentionMs = retentionMs;
    }

    /// @notice Starts the challenge period of a state. Sequences may be skipped. Its block must be
    /// stored, and its epoch accepted, until the period ends, since a challenge needs both.
    function submitState(bytes calldata certificate, bytes calldata signatureY) external {
        Certificate memory state = verifyCertificate(SubjectKind.State, certificate, signatureY);
        checkRecentEpoch(state.epoch);
        uint64 sequence = state.sequence;
        require(states[sequence].challengeDeadline == 0, AlreadySubmitted(sequence));
        checkUnchallenged(sequence);
        uint64 challengeDeadline = uint64(block.timestamp) + challengePeriodSeconds;
        checkChallengeable(state, challengeDeadline);
        states[sequence] = SubmittedState({
            stateRoot: state.stateRoot,
            blobId: state.blobId,
            challengeDeadline: challengeDeadline,
            isFinalized: false
        });
        emit StateSubmitted(sequence, state.stateRoot, challengeDeadline, certificate);
    }

    /// @notice Shows that a state's block is an invalid encoding. The state need not have been
    /// submitted, since an app could skip it. Later states build on it, so they are refused too.
    function challengeState(
        bytes calldata stateCertificate,
        bytes calldata stateSignatureY,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY
    ) external {
        Certificate memory state = verifyCertificate(
            SubjectKind.State,
            stateCertificate,
            stateSignatureY
        );
        recordChallenge(state, invalidEncodingCertificate, invalidEncodingSignatureY);
    }

    /// @notice Like `challengeState`, for a block that its app has kept without a state certificate.
    /// @param stateCertificate Of any later state, submitted or not.
    /// @param headers From that state's predecessor back to the invalid block's, as in `verifyAncestors`.
    /// They may end earlier, with the first header of a call of `recordInvalidAncestor`.
    function challengeAncestor(
        bytes calldata stateCertificate,
        bytes calldata stateSignatureY,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY,
        bytes calldata headers
    ) external {
        Certificate memory state = verifyCertificate(
            SubjectKind.State,
            stateCertificate,
            stateSignatureY
        );
        (state.sequence, state.blobId) = findAncestor(state.previousHeaderHash, headers);
        recordChallenge(state, invalidEncodingCertificate, invalidEncodingSignatureY);
    }

    /// @notice Records that the first of `headers` descends from an invalid block, for a challenge
    /// whose headers exceed one transaction. The arguments are as in `challengeAncestor`.
    /// @param headerHash The hash of the first of `headers`, which needs no certificate.
    function recordInvalidAncestor(
        bytes32 headerHash,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY,
        bytes calldata headers
    ) external {
        (uint64 sequence, bytes32 blobId) = findAncestor(headerHash, headers);
        checkInvalidBlock(sequence, blobId, invalidEncodingCertificate, invalidEncodingSignatureY);
        Ancestor storage known = invalidAncestors[keccak256(headers[:HEADER_BYTES])];
        // Otherwise the app could replace the record with a later block, above its submitted state.
        if (!isChallengeable(known) || sequence < known.sequence) {
            (known.sequence, known.blobId) = (sequence, blobId);
            isInvalidBlob[blobId] = true;
        }
    }

    /// @notice Lets a later challenge name this blob after the certificate's epoch is too old. The
    /// app could otherwise keep an invalid block without a state certificate until then.
    function recordInvalidEncoding(bytes calldata certificate, bytes calldata signatureY) external {
        isInvalidBlob[verifyInvalidEncoding(certificate, signatureY)] = true;
    }

    function finalizeState(uint64 sequence) external {
        SubmittedState storage state = getUndisputedState(sequence);
        require(!state.isFinalized, AlreadyFinalized(sequence));
        uint64 challengeDeadline = state.challengeDeadline;
        require(block.timestamp >= challengeDeadline, ChallengePeriodRunning(challengeDeadline));
        state.isFinalized = true;
        if (sequence >= finalizedEndSequence) finalizedEndSequence = sequence + 1;
        emit StateFinalized(sequence, state.stateRoot);
    }

    function getFinalizedStateRoot(uint64 sequence) external view returns (bytes32) {
        require(states[sequence].isFinalized, NotFinalized(sequence));
        return states[sequence].stateRoot;
    }

    /// @notice Shows that the block of a submitted state commits to `data` at `offset`. This also
    /// succeeds for an invalid encoding that nobody has reported, whose bytes no reader can get.
    function verifyBlockRange(
        uint64 sequence,
        bytes calldata opening
    ) external view returns (uint256 offset, bytes memory data) {
        return verifier.verifyOpening(getUndisputedState(sequence).blobId, opening);
    }

    /// Reads only the sequence and the blob id of `state`.
    function recordChallenge(
        Certificate memory state,
        bytes calldata invalidEncodingCertificate,
        bytes calldata invalidEncodingSignatureY
    ) private {
        checkInvalidBlock(
            state.sequence,
            state.blobId,
            invalidEncodingCertificate,
            invalidEncodingSignatureY
        );
        firstInvalidSequence = state.sequence;
        emit StateChallenged(state.sequence, state.blobId);
    }

    /// Reverts unless the block can still be challenged, and is an invalid encoding.
    function checkInvalidBlock(
        uint64 sequence,
        bytes32 blobId,
        bytes calldata certificate,
        bytes calldata signatureY
    ) private view {
        require(sequence >= finalizedEndSequence, ChallengeTooLate(finalizedEndSequence));
        checkUnchallenged(sequence);
        if (isInvalidBlob[blobId]) return;
        bytes32 invalidBlobId = verifyInvalidEncoding(certificate, signatureY);
        require(invalidBlobId == blobId, WrongBlob(blobId, invalidBlobId));
    }

    /// Returns the recorded invalid ancestor of the last of `headers`, or else that header's block.
    function findAncestor(
        bytes32 headerHash,
        bytes calldata headers
    ) private view returns (uint64 sequence, bytes32 blobId) {
        (sequence, blobId) = verifier.verifyAncestors(headerHash, headers);
        Ancestor storage known = invalidAncestors[
            keccak256(headers[headers.length - HEADER_BYTES:])
        ];
        if (isChallengeable(known)) return (known.sequence, known.blobId);
    }

    function isChallengeable(Ancestor storage ancestor) private view returns (bool) {
        return ancestor.blobId != 0 && ancestor.sequence >= finalizedEndSequence;
    }

    function verifyCertificate(
        SubjectKind kind,
        bytes calldata file,
        bytes calldata signatureY
    ) private view returns (Certificate memory certificate) {
        certificate = verifier.verifyCertificate(file, signatureY);
        require(certificate.kind == kind, WrongSubject(certificate.kind));
        require(certificate.appId == appId, WrongApp(certificate.appId));
    }

    function verifyInvalidEncoding(
        bytes calldata file,
        bytes calldata signatureY
    ) private view returns (bytes32 blobId) {
        Certificate memory verdict = verifyCertificate(
            SubjectKind.InvalidEncoding,
            file,
            signatureY
        );
        checkRecentEpoch(verdict.epoch);
        return verdict.blobId;
    }

    /// All keys of an epoch before the previous one may have leaked, so they can neither submit a
    /// state nor accuse a block. A challenge may still take its state from such an epoch, or two
    /// amendments would end a running challenge period. That harms only an app with an invalid blob.
    function checkRecentEpoch(uint64 epoch) private view {
        require(epoch + 1 >= verifier.latestEpoch(), OldEpoch(epoch));
    }

    function getUndisputedState(
        uint64 sequence
    ) private view returns (SubmittedState storage state) {
        state = states[sequence];
        require(state.challengeDeadline != 0, NotSubmitted(sequence));
        checkUnchallenged(sequence);
        require(!isInvalidBlob[state.blobId], BlockIsInvalidEncoding(state.blobId));
    }

    /// An epoch that ends later lasts for the grace period, which covers the challenge period.
    function checkChallengeable(Certificate memory state, uint256 challengeDeadline) private view {
        (, uint256 retentionMs, uint64 expiresAt) = verifier.getEpoch(state.epoch);
        require(expiresAt >= challengeDeadline, EpochExpiresTooEarly(expiresAt));
        uint256 expiryMs = state.timestampMs + retentionMs;
        uint256 minLifetimeMs = 1000 * uint256(challengePeriodSeconds);
        // After an amendment has shortened the retention, no block may outlast the period. Auditors
        // then read each block within the retention, and can challenge it later.
        if (retentionMs < initialRetentionMs && retentionMs / 2 < minLifetimeMs) {
            minLifetimeMs = retentionMs / 2;
        }
        require(
            retentionMs == 0 || expiryMs >= 1000 * block.timestamp + minLifetimeMs,
            BlockExpiresTooEarly(expiryMs)
        );
    }

    function checkUnchallenged(uint64 sequence) private view {
        require(sequence < firstInvalidSequence, ChainHasInvalidEncoding(firstInvalidSequence));
    }
}
